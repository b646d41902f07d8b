//! Replaces `rand` 0.5, which has no entropy source on WebAssembly, with the one call that `raft` makes.

#[link(wasm_import_module = "wasi_snapshot_preview1")]
unsafe extern "C" {
    fn random_get(buffer: *mut usize, length: usize) -> i32;
}

pub trait Rng {
    fn gen_range(&mut self, low: usize, high: usize) -> usize;
}

pub struct ThreadRng;

pub fn thread_rng() -> ThreadRng {
    ThreadRng
}

impl Rng for ThreadRng {
    fn gen_range(&mut self, low: usize, high: usize) -> usize {
        let mut word = 0;
        // SAFETY: the call writes one `usize` to `word`.
        let errno = unsafe { random_get(&mut word, size_of::<usize>()) };
        assert!(errno == 0, "random_get failed with errno {errno}");
        low + word % (high - low)
    }
}
