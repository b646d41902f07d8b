"""Start, save and restore instances of one WebAssembly build, in a pool of slots."""

from functools import cached_property
from itertools import count
from typing import Final, NamedTuple
from weakref import WeakSet

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from forkhunt.files.build_settings import read_settings
from forkhunt.model.build import Build
from forkhunt.model.errors import InputError
from forkhunt.runtimes.interface import Coverage, Interventions, Snapshots
from forkhunt.runtimes.wasm import layout
from forkhunt.runtimes.wasm.callbacks import get_callback_address
from forkhunt.runtimes.wasm.compiler import CompiledModule, load_module
from forkhunt.runtimes.wasm.execution import boot_client, run_step
from forkhunt.runtimes.wasm.failure import take_failure, take_trap
from forkhunt.runtimes.wasm.locations import SourceMap, load_rewritten_source_map
from forkhunt.runtimes.wasm.mapping import NO_PAGEMAP, Image, get_pagemap_descriptor
from forkhunt.runtimes.wasm.memory import RETAINED_GROWTH
from forkhunt.runtimes.wasm.rewriter import NO_INSTRUMENTATION, Instrumentation
from forkhunt.runtimes.wasm.slot import Slot
from forkhunt.runtimes.wasm.state import KEEP_RANDOMNESS, apply_patch, capture_patch
from forkhunt.runtimes.work_clock import charge_work

# Go draws its map and math/rand seeds in `_initialize`, which is too slow to run at each start. So a seed
# selects one of this many random streams for `_initialize`, and the resulting states are cached. A prime,
# so that seeds with equal low bits differ.
BOOT_VARIANT_COUNT: Final = 1021
_BOOT_CACHE_LIMIT: Final = 64 << 20
# Slots that this many starts in the whole process did not need are freed: about a minute of a search.
# Otherwise each pool, however rarely it is used, keeps the size of its largest run ever.
POOL_TRIM_INTERVAL: Final = 32_768
_PATCH_BUFFER_SIZE: Final = 2 << 20
# Negative, unlike any seed, so that no instance draws the bytes of its own boot again.
_FIRST_BOOT_KEY: Final = -(1 << 63)
# The work of loading or saving an instance's state, and that of describing a failure.
_STATE_WORK: Final = 50
_STATE_WORK_PER_MIB: Final = 70
_FAILURE_WORK: Final = 3_000

_start_counter: Final = count(1)
_runtimes: Final[WeakSet["WasmRuntime"]] = WeakSet()


class Snapshot(NamedTuple):
    """An instance's state. It is valid for the runtime whose image is `image`."""

    image: Image
    patch: NDArray[np.uint8]
    patch_address: int
    patch_length: int
    inbox_offset: int
    failure: str


def _charge_state_transfer(slot: Slot) -> None:
    charge_work(_STATE_WORK + _STATE_WORK_PER_MIB * slot.get_field(layout.MEMORY_SIZE) / (1 << 20))


class WasmInstance:
    """Implements `Instance`."""

    __slots__ = ("_failure", "_runtime", "_slot", "context", "inbox_address", "step_address")

    def __init__(self, runtime: "WasmRuntime", slot: Slot, snapshot: Snapshot) -> None:
        self._runtime = runtime
        self._slot = slot
        self._failure = snapshot.failure
        self.context = slot.context
        self.step_address = runtime.step_address
        if snapshot.failure:
            self.inbox_address = runtime.spare_inbox.ctypes.data
        else:
            self.inbox_address = slot.memory_base + snapshot.inbox_offset

    def get_failure(self) -> str:
        if not self._failure and self._slot.get_field(layout.FAILURE):
            # If the description raises, the trap is gone too, and `stop` must not describe it again.
            self._failure = "stopped by an error of the host"
            self._failure = self._runtime.describe_failure(self._slot)
            charge_work(_FAILURE_WORK)
        return self._failure

    def read_log(self) -> bytes:
        slot = self._slot
        log = slot.read_log(slot.get_field(layout.LOG_READ_COUNT))
        slot.set_field(layout.LOG_READ_COUNT, slot.get_field(layout.LOG_WRITE_COUNT))
        return log

    def save(self) -> Snapshot:
        _charge_state_transfer(self._slot)
        return self._runtime.capture_snapshot(self._slot, self.get_failure(), get_pagemap_descriptor())

    def stop(self) -> None:
        self.get_failure()  # Frees the trap.
        self._runtime.release_slot(self._slot)
        del self._slot  # A second stop() must not put the slot in the pool twice.

    def set_fuel_limit(self, fuel_limit: int) -> None:
        """Limit each step to `fuel_limit`. It also holds for the later instances in this one's slot."""
        self._slot.set_field(layout.STEP_FUEL, fuel_limit)

    def discard(self) -> None:
        """Stop without describing a failure, which takes milliseconds."""
        take_trap(self._slot)
        self._failure = "discarded"
        self.stop()


class WasmRuntime:
    """Implements `Runtime` and `Snapshots`. One thread at a time may use it."""

    has_protocol_timers = True
    caches_steps = False
    # The cache key of `_plan_instrumentation`.
    _variant = ""

    def __init__(self, build: Build, *, fuel_factor: int = 1, module: Build | None = None) -> None:
        """Each step gets `fuel_factor` times the fuel of `build`. `module` replaces its code."""
        self.build, self._module = build, module or build
        execution = read_settings(build).execution
        self.execution = structs.replace(execution, fuel=fuel_factor * execution.fuel)
        try:
            self._compiled = self._load_module()
            booted_slot, initial_slot = self._create_slot(), Slot(self._compiled, self.execution)
        except InputError as error:
            raise InputError(f"cannot load build {build.path}: {error}") from None
        self.step_address = get_callback_address(run_step)
        # Takes the kernel's records when the client has no valid inbox.
        self.spare_inbox = np.empty(2 * self.execution.message_size, np.uint8)
        self._patch_buffer = np.empty(_PATCH_BUFFER_SIZE, np.uint8)

        # The image is the memory after one boot, so that the patches of all boots are small.
        failure = self._boot_slot(booted_slot, 0)
        self._image = Image(booted_slot.memory_base, booted_slot.get_field(layout.MEMORY_SIZE))
        booted_slot.map_image(self._image)
        self._first_boot = self.capture_snapshot(booted_slot, failure, get_pagemap_descriptor())
        self._boots = {0: self._first_boot}
        self._boot_cache_size = 0
        self._variant_count = 1
        if booted_slot.get_field(layout.RANDOM_WORD_COUNT):
            self._variant_count = BOOT_VARIANT_COUNT
            initial_slot.set_reference(self._image)
            self._initial_state = self.capture_snapshot(initial_slot, "", NO_PAGEMAP)
        self._free_slots = [booted_slot]
        # The length of the prefix of `_free_slots` that was not used since the last trim.
        self._unused_slot_count = 0
        _runtimes.add(self)

    @property
    def snapshots(self) -> Snapshots:
        return self

    @cached_property
    def coverage(self) -> Coverage:
        # That module creates subclasses of this class.
        from forkhunt.runtimes.wasm.capabilities import WasmCoverage

        return WasmCoverage(self.build)

    @cached_property
    def interventions(self) -> Interventions:
        from forkhunt.runtimes.wasm.capabilities import WasmInterventions

        return WasmInterventions(self.build, self.execution.fuel)

    @cached_property
    def _backtrace_map(self) -> SourceMap | None:
        """None if the module cannot be mapped. A damaged file raises, since a report depends on the map."""
        try:
            return self._load_backtrace_map()
        except InputError:
            return None

    def _load_backtrace_map(self) -> SourceMap:
        return load_rewritten_source_map(self._module, self._variant, self._plan_instrumentation)

    def start(self, seed: int) -> WasmInstance:
        variant = seed % self._variant_count
        return self._create_instance(self._boots.get(variant) or self._boot_variant(variant), seed)

    def save(self, instance: WasmInstance) -> object:
        return instance.save()

    def restore(self, snapshot: object) -> WasmInstance:
        if not isinstance(snapshot, Snapshot) or snapshot.image is not self._image:
            raise ValueError("snapshot was not saved by an instance of this runtime")
        return self._create_instance(snapshot, KEEP_RANDOMNESS)

    def capture_snapshot(self, slot: Slot, failure: str, pagemap_descriptor: int) -> Snapshot:
        """Return the state of `slot`, whose failure has been taken."""
        buffer = self._patch_buffer
        length = capture_patch(slot.context, pagemap_descriptor, buffer.ctypes.data, len(buffer))
        if length <= len(buffer):
            patch = buffer[:length].copy()
        else:
            patch = np.empty(length, np.uint8)
            capture_patch(slot.context, pagemap_descriptor, patch.ctypes.data, length)
        if slot.get_field(layout.FAILURE) == layout.HOST_OUT_OF_MEMORY:
            raise MemoryError("the operating system refused the memory to save a client")
        inbox_offset = slot.get_field(layout.INBOX_OFFSET)
        return Snapshot(self._image, patch, patch.ctypes.data, length, inbox_offset, failure)

    def describe_failure(self, slot: Slot) -> str:
        """Take the failure of `slot`, which can be done only once."""
        return take_failure(slot, lambda: self._backtrace_map)

    def release_slot(self, slot: Slot) -> None:
        """Return `slot` to the pool. It is reset when it is next used, which also warms the CPU's cache."""
        if slot.get_field(layout.MEMORY_SIZE) > self._image.size + RETAINED_GROWTH:
            self._load_snapshot(slot, self._first_boot, KEEP_RANDOMNESS)
        self._free_slots.append(slot)

    def _load_module(self) -> CompiledModule:
        return load_module(self._module, self._variant, self._plan_instrumentation)

    def _plan_instrumentation(self) -> Instrumentation:
        return NO_INSTRUMENTATION

    def _create_slot(self) -> Slot:
        return Slot(self._compiled, self.execution)

    def _trim_pool(self) -> None:
        del self._free_slots[: self._unused_slot_count]
        self._unused_slot_count = len(self._free_slots)

    def _acquire_slot(self) -> Slot:
        if next(_start_counter) % POOL_TRIM_INTERVAL == 0:
            for runtime in list(_runtimes):
                runtime._trim_pool()
        if self._free_slots:
            self._unused_slot_count = min(self._unused_slot_count, len(self._free_slots) - 1)
            return self._free_slots.pop()
        slot = self._create_slot()
        slot.map_image(self._image)
        return slot

    def _load_snapshot(self, slot: Slot, snapshot: Snapshot, random_key: int) -> None:
        descriptor = get_pagemap_descriptor()
        if not apply_patch(
            slot.context, descriptor, snapshot.patch_address, snapshot.patch_length, random_key
        ):
            raise MemoryError("the operating system refused the memory to start a client")

    def _create_instance(self, snapshot: Snapshot, random_key: int) -> WasmInstance:
        slot = self._acquire_slot()
        self._load_snapshot(slot, snapshot, random_key)
        _charge_state_transfer(slot)
        return WasmInstance(self, slot, snapshot)

    def _boot_slot(self, slot: Slot, variant: int) -> str:
        """Initialize the client in `slot`, and return its failure or an empty string."""
        slot.set_field(layout.RANDOM_KEY, _FIRST_BOOT_KEY + variant)
        boot_client(slot.context)
        return self.describe_failure(slot) if slot.get_field(layout.FAILURE) else ""

    def _boot_variant(self, variant: int) -> Snapshot:
        slot = self._acquire_slot()
        self._load_snapshot(slot, self._initial_state, KEEP_RANDOMNESS)
        snapshot = self.capture_snapshot(slot, self._boot_slot(slot, variant), get_pagemap_descriptor())
        self.release_slot(slot)
        if self._boot_cache_size + snapshot.patch_length <= _BOOT_CACHE_LIMIT:
            self._boot_cache_size += snapshot.patch_length
            self._boots[variant] = snapshot
        return snapshot
