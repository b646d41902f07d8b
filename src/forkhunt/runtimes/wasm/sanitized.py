"""The sanitized variant of a build, which traps at memory errors that WebAssembly itself allows.

The build carries it in a custom section, so its digest and every bundle cover it (docs/adding-a-client.md).
"""

from functools import lru_cache
from typing import Final

from forkhunt.files.build_settings import cache_derived_build
from forkhunt.model.build import Build
from forkhunt.runtimes.interface import Runtime
from forkhunt.runtimes.wasm import layout
from forkhunt.runtimes.wasm.binary import read_custom_sections
from forkhunt.runtimes.wasm.compiler import read_build
from forkhunt.runtimes.wasm.locations import SourceMap
from forkhunt.runtimes.wasm.runtime import WasmRuntime
from forkhunt.runtimes.wasm.slot import Slot

SECTION_NAME: Final = "forkhunt_sanitized"
# The checks use fuel too.
_FUEL_FACTOR: Final = 16


class SanitizedRuntime(WasmRuntime):
    """Runs `module` as `build`, with that one's settings."""

    def _create_slot(self) -> Slot:
        slot = super()._create_slot()
        slot.set_field(layout.STEP_FUEL, _FUEL_FACTOR * self.execution.fuel)
        return slot

    def _load_backtrace_map(self) -> SourceMap:
        _extract_module(self.build)  # The cache can have lost the file since this runtime was loaded.
        return super()._load_backtrace_map()


def _extract_module(build: Build) -> Build | None:
    content = read_custom_sections(read_build(build)).get(SECTION_NAME)
    return None if content is None else cache_derived_build(content, "wasm", f"{SECTION_NAME}.wasm")


@lru_cache(maxsize=32)
def _load_variant(build: Build) -> SanitizedRuntime | None:
    return SanitizedRuntime(build, module=module) if (module := _extract_module(build)) else None


def select_sanitized_runtime(runtime: Runtime) -> Runtime:
    """Return the sanitized variant of the plain `runtime`. One with probes, or without a variant, stays."""
    return (_load_variant(runtime.build) if type(runtime) is WasmRuntime else None) or runtime
