"""Tell a language's runtime functions from the client's own, by name."""

import re
from typing import Final

_RUNTIME_NAME: Final = re.compile(
    r"""
    # Go, whose linker writes "/" and other punctuation as "_".
    (runtime|syscall|sync|reflect|os|fmt|time|slices|sort|type_)\. | (internal|runtime|sync|crypto|math)_\w+\.
    | wasm_pc_f_loop | _rt0_ | (gcWriteBarrier|callRet|memeqbody|cmpbody)$
    # Rust's crates, in the legacy and the v0 mangling.
    | (_ZN|_R(?>\w*?Cs[A-Za-z0-9]*_))(4core|5alloc|3std|7___rustc|8dlmalloc|9hashbrown)
    | (rust_begin_unwind|rust_panic)$
    # C, and helpers of LLVM.
    | __ | compiler_rt\. | (abort|_?[Ee]xit|sbrk|strlen|mem(cpy|move|set|cmp|chr))$
    | (dl)?(malloc|calloc|realloc|free)$
    """,
    re.VERBOSE,
)


def is_runtime_function(name: str) -> bool:
    """Return whether `name` is an allocator, scheduler, hash table, panic handler or similar."""
    return _RUNTIME_NAME.match(name) is not None
