//! Made-up gradients, and the sum that they must give.

use bytes::Bytes;

/// Signs and exponents vary, so that adding in another order gives other bits.
fn value(group: u32, index: usize) -> f32 {
    let mixed = (index as u32 ^ group.wrapping_mul(0x85eb_ca6b)).wrapping_mul(0x9e37_79b1);
    f32::from_bits((mixed ^ mixed >> 15) & 0x83ff_ffff | 0x3c00_0000)
}

pub fn of_group(group: u32, bytes: usize) -> Bytes {
    (0..bytes / 4).flat_map(|index| value(group, index).to_le_bytes()).collect::<Vec<_>>().into()
}

/// Computed in one place, without blocks and without [`add`].
pub fn expected_digest(roster: &[u32], bytes: usize) -> String {
    let mut sum = vec![0.0; bytes / 4];
    for &group in roster {
        sum.iter_mut().enumerate().for_each(|(index, sum)| *sum += value(group, index));
    }
    let sum: Vec<_> = sum.into_iter().flat_map(f32::to_le_bytes).collect();
    blake3::hash(&sum).to_string()
}

pub fn add(sum: &mut [u8], part: &[u8]) {
    for (sum, part) in sum.as_chunks_mut::<4>().0.iter_mut().zip(part.as_chunks::<4>().0) {
        *sum = (f32::from_le_bytes(*sum) + f32::from_le_bytes(*part)).to_le_bytes();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_check_sees_a_wrong_order() {
        assert_ne!(expected_digest(&[0, 1, 2], 4096), expected_digest(&[0, 2, 1], 4096));
    }
}
