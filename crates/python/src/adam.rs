//! Clipping, Adam and the digests before and after, in one pass over float32 tensors on a CPU.
//!
//! Each operation and its rounding are those of PyTorch's kernels. The caller checks that against the
//! PyTorch at hand before each step.

use std::{ffi::c_int, hint::black_box};

use crate::{
    digest::{Running, digest_piece, read_ahead},
    spread::{PIECE_BYTES, spread_over},
};

const ROW_FLOATS: usize = 32;
/// With longer parts the memory would stand idle during the arithmetic.
const PART_FLOATS: usize = 256;
/// PyTorch's fused kernel takes this many at a time, and rounds the ones left over in another way.
const VECTOR_FLOATS: usize = 8;

/// A little-endian float32.
pub type Float = [u8; 4];

/// A parameter, its two moments and its count of steps, each with the key of its digest.
pub struct Parameter<'a> {
    /// All of one length.
    pub tensors: [(u64, &'a mut [Float]); 3],
    /// PyTorch keeps it as a float.
    pub count: (u64, &'a mut Float),
    /// Without one, the parameter is only read.
    pub gradient: Option<&'a [Float]>,
}

/// Those of one group of parameters.
#[allow(missing_docs)]
#[derive(Clone, Copy)]
pub struct Settings {
    pub rate: f64,
    pub betas: (f64, f64),
    pub epsilon: f64,
    pub decay: f64,
    pub is_decay_decoupled: bool,
    pub is_fused: bool,
    /// What each gradient is multiplied by.
    pub factor: f32,
    pub roots: Option<MklRoots>,
}

/// An unfused Adam takes its square roots from MKL, which rounds a sixth of them to the other side.
#[derive(Clone, Copy)]
pub struct MklRoots {
    /// `vmsSqrt`.
    pub sqrt: unsafe extern "C" fn(i64, *const Float, *mut f32, i64),
    /// `MKL_Set_Num_Threads_Local`.
    pub set_threads: extern "C" fn(c_int) -> c_int,
}

/// High accuracy, with denormals, and without errors.
const MKL_MODE: i64 = 0x14_0102;

/// Returns the digest of all tensors before the step, and those of the weights and of the rest after.
pub fn step(parameters: Vec<Parameter>, settings: &Settings, threads: usize) -> [u64; 3] {
    let size_bytes = parameters.iter().map(|it| 16 * it.tensors[0].1.len()).sum();
    let (mut of_counts, mut pieces) = (Vec::new(), Vec::new());
    for Parameter { mut tensors, count: (key, count), gradient } in parameters {
        let before = digest_piece(key, 4, 0, count);
        *count = (f32::from_le_bytes(*count) + f32::from(gradient.is_some())).to_le_bytes();
        of_counts.push([before, 0, digest_piece(key, 4, 0, count)]);
        let (scalars, length) = (Scalars::new(settings, *count), tensors[0].1.len());
        for first in (0..length).step_by(PIECE_BYTES / 4) {
            let floats = (length - first).min(PIECE_BYTES / 4);
            let tensors = tensors.each_mut().map(|(key, rest)| {
                (*key, rest.split_off_mut(..floats).expect("the tensors have one length"))
            });
            let gradient = gradient.map(|it| &it[first..first + floats]);
            pieces.push(Piece { first, tensors, gradient, scalars });
        }
    }
    let of_pieces = spread_over(threads, size_bytes, pieces.into_iter(), |piece| {
        // MKL might otherwise start threads of its own for each of these.
        let usual = settings.roots.map(|it| (it.set_threads, (it.set_threads)(1)));
        let digests = piece.step(settings);
        usual.map(|(set_threads, count)| set_threads(count));
        digests
    });
    of_counts.into_iter().chain(of_pieces).fold([0; 3], add)
}

fn add(left: [u64; 3], right: [u64; 3]) -> [u64; 3] {
    [0, 1, 2].map(|it| left[it].wrapping_add(right[it]))
}

/// The settings as one parameter's step uses them.
#[derive(Clone, Copy)]
struct Scalars {
    factor: f32,
    /// A decay that is added to the gradient.
    pull: Option<f32>,
    /// An interpolation starts from the nearer end, which is usually the old mean.
    starts_from_mean: bool,
    slope: f32,
    /// It differs only in the sign of a zero, which a digest sees.
    left_over_slope: f32,
    square_kept: f32,
    square_share: f32,
    root_of_correction: f32,
    epsilon: f32,
    weight_kept: f32,
    stride: f32,
}

impl Scalars {
    fn new(settings: &Settings, count: Float) -> Self {
        let &Settings { rate, betas, epsilon, decay, factor, .. } = settings;
        let correction = |beta: f64| 1.0 - beta.powf(f32::from_le_bytes(count).into());
        let root = |it: f64| if settings.is_fused { it.sqrt() } else { it.powf(black_box(0.5)) };
        let (pull, shrink) = if settings.is_decay_decoupled { (0.0, decay) } else { (decay, 0.0) };
        let share = (1.0 - betas.0) as f32;
        let starts_from_mean = share.abs() < 0.5;
        Self {
            factor,
            pull: (pull != 0.0).then_some(pull as f32),
            starts_from_mean,
            slope: if starts_from_mean { share } else { share - 1.0 },
            left_over_slope: if starts_from_mean { share } else { -(1.0 - share) },
            square_kept: betas.1 as f32,
            square_share: (1.0 - betas.1) as f32,
            root_of_correction: root(correction(betas.1)) as f32,
            epsilon: epsilon as f32,
            weight_kept: (1.0 - rate * shrink) as f32,
            stride: -(rate / correction(betas.0)) as f32,
        }
    }

    #[inline(always)]
    fn moments(&self, values: [Float; 4], is_left_over: bool) -> (Float, Float) {
        let [weight, mean, square, gradient] = values.map(f32::from_le_bytes);
        let scaled = gradient * self.factor;
        let gradient = match self.pull {
            Some(pull) => weight.mul_add(pull, scaled),
            None => scaled,
        };
        let start = if self.starts_from_mean { mean } else { gradient };
        let square = if is_left_over {
            square.mul_add(self.square_kept, self.square_share * gradient * gradient)
        } else {
            (self.square_share * gradient).mul_add(gradient, square * self.square_kept)
        };
        let slope = if is_left_over { self.left_over_slope } else { self.slope };
        (slope.mul_add(gradient - mean, start).to_le_bytes(), square.to_le_bytes())
    }

    #[inline(always)]
    fn weight(&self, weight: Float, mean: Float, root: f32) -> Float {
        let divisor = root / self.root_of_correction + self.epsilon;
        let change = self.stride * f32::from_le_bytes(mean) / divisor;
        (f32::from_le_bytes(weight) * self.weight_kept + change).to_le_bytes()
    }
}

struct Piece<'a> {
    /// The place of its first float in the parameter.
    first: usize,
    tensors: [(u64, &'a mut [Float]); 3],
    gradient: Option<&'a [Float]>,
    scalars: Scalars,
}

impl Piece<'_> {
    /// Short loops take turns on each part. The compiler makes worse vectors of one that does it all.
    fn step(mut self, settings: &Settings) -> [u64; 3] {
        let (mut before, mut after) = ([Running::new(); 3], [Running::new(); 3]);
        let (mut roots, length) = ([0.0; PART_FLOATS], self.tensors[0].1.len());
        for start in (0..length).step_by(PART_FLOATS) {
            let range = start..length.min(start + PART_FLOATS);
            let [(_, weights), (_, means), (_, squares)] = &mut self.tensors;
            let mut part = [
                &mut weights[range.clone()],
                &mut means[range.clone()],
                &mut squares[range.clone()],
            ];
            for (running, floats) in before.iter_mut().zip(&part) {
                read::<true>(running, floats);
            }
            if let Some(gradient) = self.gradient {
                with_widest_vectors(
                    #[inline(always)]
                    || update(&mut part, &gradient[range], &mut roots, settings, self.scalars),
                );
            }
            for (running, floats) in after.iter_mut().zip(&part) {
                read::<false>(running, floats);
            }
        }
        let end = self.first + length.next_multiple_of(ROW_FLOATS);
        let [before, after] = [before, after]
            .map(|sums| [0, 1, 2].map(|it| sums[it].digest(self.tensors[it].0, end)));
        [before.into_iter().fold(0, u64::wrapping_add), after[0], after[1].wrapping_add(after[2])]
    }
}

/// Zeros fill the last row, and add nothing to a digest.
fn read<const IS_FIRST: bool>(running: &mut Running<ROW_FLOATS>, floats: &[Float]) {
    let (rows, rest) = floats.as_chunks();
    with_widest_vectors(
        #[inline(always)]
        || {
            let mut sums = *running;
            for row in rows {
                if IS_FIRST {
                    read_ahead(row.as_flattened());
                }
                sums.add(row);
            }
            *running = sums;
        },
    );
    if !rest.is_empty() {
        running.add(&std::array::from_fn(|at| rest.get(at).copied().unwrap_or_default()));
    }
}

#[inline(always)]
fn update(
    [weights, means, squares]: &mut [&mut [Float]; 3],
    gradient: &[Float],
    roots: &mut [f32; PART_FLOATS],
    settings: &Settings,
    scalars: Scalars,
) {
    let length = gradient.len();
    let whole = if settings.is_fused { length - length % VECTOR_FLOATS } else { length };
    let (weights, means, squares) =
        (&mut weights[..length], &mut means[..length], &mut squares[..length]);
    for at in 0..whole {
        (means[at], squares[at]) =
            scalars.moments([weights[at], means[at], squares[at], gradient[at]], false);
    }
    for at in whole..length {
        (means[at], squares[at]) =
            scalars.moments([weights[at], means[at], squares[at], gradient[at]], true);
    }
    read_ahead(gradient.as_flattened());
    if let Some(MklRoots { sqrt, .. }) = settings.roots {
        let roots = &mut roots[..length];
        // SAFETY: both slices have that length.
        unsafe { sqrt(length as i64, squares.as_ptr(), roots.as_mut_ptr(), MKL_MODE) };
        for at in 0..length {
            weights[at] = scalars.weight(weights[at], means[at], roots[at]);
        }
    } else {
        for at in 0..length {
            weights[at] =
                scalars.weight(weights[at], means[at], f32::from_le_bytes(squares[at]).sqrt());
        }
    }
}

fn with_widest_vectors<T>(work: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") {
        #[target_feature(enable = "avx512f")]
        fn with_avx512<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        // SAFETY: the processor has AVX-512.
        return unsafe { with_avx512(work) };
    } else if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
        #[target_feature(enable = "avx2,fma")]
        fn with_avx2<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        // SAFETY: the processor has AVX2 and FMA.
        return unsafe { with_avx2(work) };
    }
    work()
}
