//! Section 2: the hash function.

use crate::codec::Id;

pub fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    x ^ (x >> 31)
}

/// Always inlined, so that the loops unroll for the constant length of a vote.
#[inline(always)]
pub fn hash(key: u64, data: &[u8]) -> Id {
    let mut a = key ^ 0x9E37_79B9_7F4A_7C15;
    let mut b = data.len() as u64 ^ 0xC2B2_AE3D_27D4_EB4F;
    let mut absorb_word = |word: u64| {
        a = (a ^ word).wrapping_mul(0xFF51_AFD7_ED55_8CCD);
        a ^= a >> 32;
        b = b.rotate_left(27).wrapping_add(a).wrapping_mul(0xC4CE_B9FE_1A85_EC53);
    };
    let (words, tail) = data.as_chunks();
    for word in words {
        absorb_word(u64::from_le_bytes(*word));
    }
    if !tail.is_empty() {
        absorb_word(match data.last_chunk() {
            Some(last) => u64::from_le_bytes(*last) >> (64 - 8 * tail.len()),
            None => tail.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
        });
    }
    let a = mix(a.wrapping_add(b));
    Id([a, mix(b ^ a)])
}

#[inline(always)]
pub fn hash64(key: u64, data: &[u8]) -> u64 {
    hash(key, data).0[0]
}
