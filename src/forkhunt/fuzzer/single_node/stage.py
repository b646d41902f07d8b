"""The single-node stage: generates scripts, and turns the differences that they show into leads."""

from collections import Counter
from collections.abc import Callable, Sequence
from functools import cached_property
from typing import Final

from msgspec import structs

from forkhunt.fuzzer.single_node.comparison import Difference
from forkhunt.fuzzer.single_node.execution import Checkpoint, Executor, add_scripted_run, export_scenario
from forkhunt.fuzzer.single_node.leads import MAX_ATTEMPT_COUNT, Lead
from forkhunt.fuzzer.single_node.minimization import describe_script, minimize_script
from forkhunt.fuzzer.single_node.sampling import mutate_items
from forkhunt.fuzzer.single_node.script_stage import ScriptStage
from forkhunt.model.scripts import LOOP, Item, Script
from forkhunt.observers.deviations import run_with_shadows

# Short scripts on one genesis, which then is encoded once.
_BATCH_SIZE: Final = 8
_BATCH_COST: Final = 20_000
# The stage's shares by the cost of one iteration: a batch, then states up to 60, 400 and 2,000 heights deep.
_DEPTH_SHARES: Final = {_BATCH_COST: 0.5, 40_000: 0.2, 250_000: 0.17, 1_500_000: 0.13}
# Shares of the stage's cost. "explained" minimizes differences that a known lead could explain, "frequent"
# others of a symptom that has many leads, and "minor" continues from states that differ only in STATE.
_SHARES: Final = {"explained": 0.15, "frequent": 0.35, "minor": 0.1}
_FREQUENT_LEAD_COUNT: Final = 5
_MINOR_CONTINUATION_COUNT: Final = 30
# The share of a deep iteration that reaching the state may take. Its continuations get the rest.
_LOOP_SHARE: Final = 0.5
# A minimization costs about this many executions of the script that it starts from.
_MINIMIZATION_RUN_COUNT: Final = 20
_SHORT_LOOP_COUNT: Final = 2
_MAX_MINIMIZATION_COST: Final = 4_000_000
# Later scripts with one symptom seldom give another report.
_MAX_REPORTED_LEADS: Final = 3


def _shorten_loop(item: Item) -> Item:
    is_long = item.kind == LOOP and item.fields.get("count", 1) > _SHORT_LOOP_COUNT
    return structs.replace(item, fields={"count": _SHORT_LOOP_COUNT}) if is_long else item


class SingleNodeStage(ScriptStage):
    """It adds reports to the counter, and leads to the store."""

    name = "single_node"

    @cached_property
    def _paid_costs(self) -> Counter[str]:
        return Counter()

    def run_iteration(self) -> None:
        """Execute a batch of short scripts, or one deep state and its continuations."""
        cost, names = self.executor.cost, self._names
        self._sampler.reset_swarm()
        origin = self.executor.create_origin(
            self._scripting.generate_setup(self._sampler), self._random.sample(names, len(names))
        )
        depth = self._random.choices(
            [*_DEPTH_SHARES], [share / cost for cost, share in _DEPTH_SHARES.items()]
        )[0]
        if depth == _BATCH_COST:
            for _ in range(_BATCH_SIZE):
                self.continue_script(origin, self._generate_operations())
        else:
            self._explore_depth(origin, depth)
        self._charge_cost(cost)
        self._counter.counts["script_count"] = self.executor.execution_count

    def _spend_share(self, account: str, estimate: int, action: Callable[[], None]) -> None:
        """Call `action`, whose cost is about `estimate`, as often as the share of `account` pays for."""
        cost = self.executor.cost
        # Few units last long enough to save up for an expensive action, so credit buys a chance instead.
        credit, self._paid_costs[account] = _SHARES[account] * (cost - self._paid_costs[account]), cost
        if self._random.random() * estimate < credit:
            action()
            self._paid_costs[account] = self.executor.cost

    def _generate_operations(self) -> tuple[Item, ...]:
        self._sampler.reset_swarm()
        operations = tuple(self._scripting.generate_operations(self._sampler))
        while self._random.random() < 0.3:
            operations = mutate_items(self._sampler, operations)
        return operations

    def _generate_loop(self, base: Checkpoint, cost_limit: int) -> Item:
        """Any count beyond a limit reaches it, but only the right count stops at it."""
        self._sampler.reset_swarm()
        field = self._grammar[LOOP].fields["count"]
        count = field.limit if self._random.random() < 0.6 else self._sampler.draw_value(field)
        body = tuple(self._scripting.generate_loop_body(self._sampler))
        return self.executor.fit_loop(base, Item(LOOP, {"count": count}, body), cost_limit)

    def _explore_depth(self, origin: Checkpoint, depth: int) -> None:
        """Reach a deep state, and continue from it. Some continuations become the next state."""
        executor, random, start_cost = self.executor, self._random, self.executor.cost
        prefix = self._generate_operations() if random.random() < 0.5 else ()
        loop = self._generate_loop(origin, int(_LOOP_SHARE * depth))
        base = self.continue_script(
            origin, (*prefix[: random.randint(0, len(prefix))], loop), checkpoint_cost=depth
        )
        end_cost = start_cost + min(depth, (executor.cost - start_cost) / _LOOP_SHARE)
        while base is not None and executor.cost < end_cost:
            draw = random.random()
            operations = (
                (self._generate_loop(base, depth // 8),) if draw < 0.04 else self._generate_operations()
            )
            base = self.continue_script(base, operations, checkpoint_cost=depth // 4 * (draw < 0.1)) or base

    def continue_script(
        self, base: Checkpoint, operations: Sequence[Item], *, checkpoint_cost: int = 0
    ) -> Checkpoint | None:
        """Execute `operations` as `Executor.extend_script` does, and follow up every difference."""
        harness, checkpoint = self.executor.extend_script(base, operations, checkpoint_cost=checkpoint_cost)
        script = structs.replace(base.script, operations=(*base.script.operations, *operations))
        for difference in harness.differences:
            self._add_difference(script, base.clients, difference, base.cost + harness.cost)
        if harness.has_minor_difference and not harness.differences and not base.has_minor_difference:
            length = harness.minor_difference_index
            self._spend_share(
                "minor",
                _MINOR_CONTINUATION_COUNT * harness.cost,
                lambda: self._follow_minor_difference(base, operations[:length]),
            )
        return checkpoint

    def _follow_minor_difference(self, base: Checkpoint, operations: Sequence[Item]) -> None:
        """A state that differs often leads to another vote within a few rounds."""
        checkpoint = self.executor.extend_script(base, operations, checkpoint_cost=1)[1]
        lead_count = len(self._store.leads)
        for _ in range(_MINOR_CONTINUATION_COUNT):
            if checkpoint is None or len(self._store.leads) > lead_count:
                return
            self._sampler.reset_swarm()
            self.continue_script(
                checkpoint._replace(has_minor_difference=True),
                self._scripting.generate_continuation(self._sampler),
            )

    def _add_difference(
        self, script: Script, clients: Sequence[str], difference: Difference, cost: int
    ) -> None:
        """Minimize `script`, whose execution takes `cost`, unless a known lead probably explains it."""
        operations = tuple(map(_shorten_loop, script.operations))
        needs_depth = operations != script.operations
        if needs_depth:
            harness = self.executor.compare_builds(
                short := structs.replace(script, operations=operations), clients
            )
            if any(map(difference.is_like, harness.differences)):
                script, cost, needs_depth = short, harness.cost, False
        features = describe_script(self._grammar, script)
        keys = self._store.list_explanations(difference, features, needs_depth=needs_depth)
        is_explained = any(not self._is_repaired or self._is_lead_open(key) for key in keys)
        lead_count = self._store.count_leads(difference)
        is_explained |= lead_count > 0 and difference.kind in ("abstention", "proposal")
        if is_explained or lead_count >= _FREQUENT_LEAD_COUNT:
            account = "explained" if is_explained else "frequent"
            self._spend_share(
                account, _MINIMIZATION_RUN_COUNT * cost, lambda: self._add_lead(script, clients, difference)
            )
        else:
            self._add_lead(script, clients, difference)

    def _add_lead(self, script: Script, clients: Sequence[str], difference: Difference) -> None:
        executor = self.executor
        cost_limit = executor.cost + _MAX_MINIMIZATION_COST
        # Two builds are cheaper than all, and a bug of a third cannot interfere.
        involved = [*difference.symptoms, *(name for name in clients if name in difference.references)][:2]
        compared = [name for name in clients if name in involved]

        def find_difference(candidate: Script) -> Difference | None:
            return next(
                filter(difference.is_like, executor.compare_builds(candidate, compared).differences), None
            )

        if len(compared) < 2 or find_difference(script) is None:
            compared = list(clients)
        script = minimize_script(
            self._grammar,
            script,
            lambda candidate: executor.cost < cost_limit and find_difference(candidate) is not None,
        )
        found = find_difference(script) or difference
        # The other builds tell which of the two is alone.
        names = [*compared, *(name for name in self._names if name not in compared)]
        harness = executor.compare_builds(script, names)
        found = next(filter(found.is_like, harness.differences), found)
        script = structs.replace(script, hints=harness.interpreter.list_hints())
        lead = Lead(
            found, tuple(sorted(describe_script(self._grammar, script))), script, harness.cost, names[0]
        )
        is_reportable = found.kind == "failure" or (
            found.kind in ("vote", "decision", "abstention") and found.is_comparable
        )
        if (key := self._store.add_lead(lead)) is None:
            return
        if self._is_repaired and not self._is_genuine(script, names):
            # An intervention caused it. The lead then only explains later differences.
            self._store.add_attempts(key, MAX_ATTEMPT_COUNT, has_forked=True)
        elif is_reportable and self._store.count_leads(found) <= _MAX_REPORTED_LEADS:
            self._report_difference(script, next(iter(found.symptoms)))

    def _is_genuine(self, script: Script, clients: Sequence[str]) -> bool:
        """Test for any difference on the unchanged builds, where known bugs can change who is alone."""
        executor = Executor(self.executor.protocol, self._counter.simulator.runtimes)
        differences = executor.compare_builds(script, clients).differences
        self.executor.cost += executor.cost
        return bool(differences)

    def _report_difference(self, script: Script, suspect: str) -> None:
        """Repeat the execution in the simulator, where shadows confirm it and make it a report."""
        simulator = self._counter.simulator
        harness = self.executor.compare_builds(
            script, sorted(simulator.client_names, key=lambda name: name != suspect)
        )
        if (scenario := export_scenario(harness, (suspect,) * len(harness.cast.scenario.stakes))) is not None:
            result = simulator.run(scenario)
            if not result.failures:
                result = result._replace(
                    deviations=run_with_shadows(simulator, scenario, (harness.cast.subject,)).deviations
                )
            add_scripted_run(self._counter, scenario, result)
