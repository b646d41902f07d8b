"""Host WebAssembly builds deterministically, in pooled wasmtime instances."""
