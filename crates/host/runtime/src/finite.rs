/// Whether these little-endian f32 hold no NaN and no infinity. They need not be aligned.
#[inline]
pub fn all_finite(floats: &[u8]) -> bool {
    const EXPONENT: u32 = 0x7f80_0000;
    const EXPONENT_ONE: u32 = 0x0080_0000;
    // Only a full exponent carries into the sign bit. Without a branch, the loop is vectorised.
    let carry = |word: &[u8; 4]| (u32::from_le_bytes(*word) & EXPONENT).wrapping_add(EXPONENT_ONE);
    floats.as_chunks().0.iter().fold(0, |carries, word| carries | carry(word)) >> 31 == 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn agrees_with_the_standard_library_at_every_position() {
        for value in [0.0, -0.0, 1e-42, f32::MAX, f32::MIN, f32::NAN, -f32::NAN, -f32::INFINITY] {
            for position in 0..37 {
                let mut floats = [-1.5f32; 37];
                floats[position] = value;
                let bytes = floats.map(f32::to_le_bytes);
                assert_eq!(all_finite(bytes.as_flattened()), value.is_finite(), "{value}");
            }
        }
    }
}
