"""Tell a language's runtime functions from the client's own, by name."""

import re
from typing import Final

# Go's linker writes "/" and other punctuation as "_". Rust names are mangled or demangled, by toolchain.
_RUNTIME_NAME: Final = re.compile(
    r"""
    (runtime|syscall|sync|reflect|os|fmt|time|go|type_?)\. | (internal|runtime|sync|crypto|math|go)_\w+\.
    | (wasm_|_rt0_|gcWriteBarrier|callRet$|memeqbody$|cmpbody$|memchr$)
    | (_ZN|_R[A-Za-z0-9_]*?)(4core(3fmt|9panicking|6option13|6result13)|5alloc(5alloc|7raw_vec)|8dlmalloc)
    | <?(core::(fmt|panicking|option::\w+_failed|result::\w+_failed)|alloc::(alloc|raw_vec)|dlmalloc)
    | (_ZN|_R[A-Za-z0-9_]*?)?(3std(9panicking|7process|3sys)|7___rustc) | std::(panicking|process|sys)
    | __ | (rust_begin_unwind|rust_panic|abort|_?[Ee]xit|sbrk|strlen)$
    | (dl)?(malloc|calloc|realloc|free)$ | mem(cpy|move|set|cmp)$
    """,
    re.VERBOSE,
)


def is_runtime_function(name: str) -> bool:
    """Return whether `name` is an allocator, scheduler, panic handler or similar."""
    return _RUNTIME_NAME.match(name) is not None
