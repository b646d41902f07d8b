"""What the single-node and lifting stages have in common."""

from collections.abc import Mapping
from random import Random
from typing import Final

from forkhunt.fuzzer.run_counter import RunCounter
from forkhunt.fuzzer.single_node.dictionary import load_dictionary
from forkhunt.fuzzer.single_node.execution import Executor
from forkhunt.fuzzer.single_node.leads import LeadStore
from forkhunt.fuzzer.single_node.sampling import ItemSampler
from forkhunt.runtimes.interface import Runtime
from forkhunt.runtimes.work_clock import charge_work

# The interpreter's and the harness's part. The runtimes charge for the clients.
_WORK_PER_COST: Final = 0.42


class ScriptStage:
    """Scripts run on the `repaired` builds, if given. Only the simulator's runs give hits and reports."""

    def __init__(
        self,
        random: Random,
        counter: RunCounter,
        store: LeadStore,
        repaired: Mapping[str, Runtime] | None = None,
    ) -> None:
        simulator = counter.simulator
        self._random, self._counter, self._store = random, counter, store
        self._names, self._is_repaired = simulator.client_names, repaired is not None
        self.executor = Executor(simulator.protocol, repaired or simulator.runtimes)
        self._scripting, self._grammar = self.executor.scripting, self.executor.scripting.script_grammar
        dictionary = load_dictionary(tuple(simulator.builds.values()))
        self._sampler = ItemSampler(random, self._grammar, dictionary, store.needed_options)
        self._open_keys: set[int] = set()

    def _charge_cost(self, start_cost: int) -> None:
        """Add the executor's cost since `start_cost` to the unit's."""
        charge_work(_WORK_PER_COST * (self.executor.cost - start_cost))

    def _is_lead_open(self, key: int) -> bool:
        """Test whether a lead still shows its difference on the repaired builds, and retire it if not."""
        lead = self._store.leads[key]
        if (
            self._is_repaired
            and lead.script
            and key not in self._open_keys
            and key not in self._store.retired_keys
        ):
            names = sorted(self._names, key=lambda name: name != lead.primary)
            if any(
                map(lead.difference.is_like, self.executor.compare_builds(lead.script, names).differences)
            ):
                self._open_keys.add(key)
            else:
                self._store.retire_lead(key)
        return key not in self._store.retired_keys
