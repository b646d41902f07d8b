//! The WASI preview 1 calls that the client needs. `std` has none on `wasm32-unknown-unknown`.

const REALTIME_CLOCK: u32 = 0;
const STANDARD_ERROR: u32 = 2;
const NANOSECONDS_PER_MILLISECOND: u64 = 1_000_000;

#[repr(C)]
struct IoVector {
    address: *const u8,
    length: usize,
}

#[link(wasm_import_module = "wasi_snapshot_preview1")]
unsafe extern "C" {
    fn clock_time_get(clock_id: u32, precision: u64, time: *mut u64) -> i32;
    fn random_get(buffer: *mut u8, length: usize) -> i32;
    fn fd_write(descriptor: u32, vectors: *const IoVector, vector_count: usize, written: *mut usize) -> i32;
}

/// Returns milliseconds since 1970.
pub fn read_wall_clock() -> u64 {
    let mut nanoseconds = 0;
    // SAFETY: the call writes one `u64` to `nanoseconds`.
    let errno = unsafe { clock_time_get(REALTIME_CLOCK, NANOSECONDS_PER_MILLISECOND, &mut nanoseconds) };
    assert!(errno == 0, "clock_time_get failed with errno {errno}");
    nanoseconds / NANOSECONDS_PER_MILLISECOND
}

pub fn fill_random(words: &mut [u64]) {
    // SAFETY: the call writes only within `words`, and every bit pattern is a valid `u64`.
    let errno = unsafe { random_get(words.as_mut_ptr().cast(), size_of_val(words)) };
    assert!(errno == 0, "random_get failed with errno {errno}");
}

/// Ignores errors, because the only caller is the panic hook.
pub fn write_standard_error(text: &str) {
    let vector = IoVector { address: text.as_ptr(), length: text.len() };
    let mut written = 0;
    // SAFETY: `vector` describes `text`, and the call writes one `usize` to `written`.
    unsafe { fd_write(STANDARD_ERROR, &vector, 1, &mut written) };
}
