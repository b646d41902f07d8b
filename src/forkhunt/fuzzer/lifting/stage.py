"""The lifting stage: searches around a lead for a fork within the fault budget."""

from collections import Counter
from collections.abc import Iterable
from typing import Final, NamedTuple

from msgspec import structs

from forkhunt.fuzzer.lifting.stake_share import compute_stake_share
from forkhunt.fuzzer.single_node.comparison import Difference
from forkhunt.fuzzer.single_node.execution import Placement, add_scripted_run, export_scenario
from forkhunt.fuzzer.single_node.harness import ScriptHarness
from forkhunt.fuzzer.single_node.leads import MAX_ATTEMPT_COUNT, Lead
from forkhunt.fuzzer.single_node.minimization import minimize_script
from forkhunt.fuzzer.single_node.sampling import mutate_items
from forkhunt.fuzzer.single_node.script_stage import ScriptStage
from forkhunt.model.behavior import Deviation
from forkhunt.model.identity import encode_behavior
from forkhunt.model.scenario import Scenario
from forkhunt.model.scripts import Script

# One attempt: about a tenth of a core-second, and a few executions however long they are.
ATTEMPT_COST: Final = 120_000
_MIN_VARIANT_COUNT: Final = 4
# Honest nodes must really go through the rounds that a lead's script only signs for.
_EXECUTION_COST, _COST_FACTOR = 15_000, 20
_POOL_SIZE: Final = 6
# Outweighs every score that an interpreter gives.
_DIFFERENCE_SCORE: Final = 100
# A fork may have had another cause than the lead's, so it counts as this many attempts and ends none.
_CANDIDATE_ATTEMPTS: Final = 12
_DUPLICATE_ATTEMPTS: Final = 6
# Relative to a new lead: the priority of a search without one, for bugs that no build is alone in.
_UNDIRECTED_PRIORITY: Final = 0.02
_LIFTED_PRIORITY: Final = 0.05
_KIND_PRIORITIES: Final = {"failure": 0.0, "proposal": 0.15, "abstention": 0.15, "execution": 2.0}
_STAKE_VARIANT_COUNT: Final = 24
_MINIMAL_STAKE_SHARE: Final = 0.02
_MAX_REFINEMENT_COST: Final = 1_000_000


class _Trial(NamedTuple):
    script: Script
    placement: Placement
    harness: ScriptHarness
    score: int


class LiftingStage(ScriptStage):
    """It adds forks to the counter, and its attempts to the store."""

    name = "lift"
    # The priorities by key, and the number of the store's new entries for which they hold.
    _priorities: tuple[int, dict[int, float]] = -1, {}

    def add_deviations(self, deviations: Iterable[Deviation]) -> None:
        """Make a lead of each node's first deviation in a cluster run."""
        for deviation in {each.node: each for each in reversed(list(deviations))}.values():
            if deviation.is_decisive:
                suspects, references = sorted((deviation.clients, deviation.other_clients), key=len)
                symptoms = dict.fromkeys(suspects, encode_behavior(deviation.behavior))
                self._store.add_lead(Lead(Difference("vote", symptoms, references)))

    def compute_backlog(self) -> float:
        """Return the priority of all leads together, in which a new one counts as 1."""
        return _UNDIRECTED_PRIORITY + sum(self._get_priorities().values())

    def run_iteration(self) -> None:
        """Make one attempt on one lead."""
        cost, priorities = self.executor.cost, self._get_priorities()
        key = self._random.choices([None, *priorities], [_UNDIRECTED_PRIORITY, *priorities.values()])[0]
        if key is None:
            self._search_fork(Lead(Difference("vote", dict.fromkeys(self._names, ""))))
        elif self._is_lead_open(key):
            lead = self._store.leads[key]
            is_transplanted = not self._store.attempt_counts[key] and lead.difference.kind == "execution"
            attempt_count = (is_transplanted and self._transplant_lead(lead)) or self._search_fork(lead)
            self._store.add_attempts(key, attempt_count or 1, has_forked=attempt_count > 0)
        self._charge_cost(cost)

    def _get_priorities(self) -> dict[int, float]:
        """A lead loses priority with its own attempts, and more slowly with those of its symptom."""
        store = self._store
        if self._priorities[0] != len(store.new_entries):
            symptoms = {key: tuple(lead.difference.symptoms.items()) for key, lead in store.leads.items()}
            symptom_counts = Counter(symptoms.values())
            self._priorities = (
                len(store.new_entries),
                {
                    key: priority
                    * (_LIFTED_PRIORITY if key in store.lifted_keys else 1)
                    / (1 + count) ** 2
                    / symptom_counts[symptoms[key]] ** 0.5
                    for key, count in store.attempt_counts.items()
                    if count < MAX_ATTEMPT_COUNT
                    and key not in store.retired_keys
                    and (priority := _KIND_PRIORITIES.get(store.leads[key].difference.kind, 1.0))
                },
            )
        return self._priorities[1]

    def _add_scenario(self, scenario: Scenario | None) -> int:
        """Run `scenario` in the simulator. Return the attempts that it counts as: 0 unless it diverges."""
        if scenario is None or not (result := self._counter.simulator.run(scenario)).divergences:
            return 0
        return (
            _CANDIDATE_ATTEMPTS
            if None in add_scripted_run(self._counter, scenario, result)
            else _DUPLICATE_ATTEMPTS
        )

    def _transplant_lead(self, lead: Lead) -> int:
        """Submit the transactions to a cluster without Byzantine nodes, which triage can shrink further."""
        assert lead.script is not None
        names = sorted(self._names, key=lambda name: name not in lead.difference.symptoms)
        harness = self.executor.compare_builds(lead.script, names)
        if (scenario := harness.interpreter.create_transplant()) is None:
            return 0
        positions = {node: index for index, node in enumerate(harness.cast.order)}
        clients = tuple(names[positions[node] % len(names)] for node in range(len(positions)))
        return self._add_scenario(structs.replace(scenario, clients=clients))

    def _draw_placement(self, difference: Difference) -> Placement:
        random = self._random
        suspect = random.choice([*difference.symptoms])
        reference = random.choice(difference.references or [name for name in self._names if name != suspect])
        return Placement(suspect, reference, suspect if random.random() < 0.25 else reference)

    def _run_trial(self, script: Script, placement: Placement, lead: Lead) -> _Trial:
        """Execute `script`, and again with the hints that it gives if they are new."""
        for _ in range(2):
            harness, score = self.executor.seek_fork(
                script,
                placement,
                _EXECUTION_COST + _COST_FACTOR * lead.cost,
                needs_difference=bool(lead.script),
            )
            if harness.fork_height or (hints := harness.interpreter.list_hints()) == script.hints:
                break
            script = structs.replace(script, hints=hints)
        if harness.differences:
            is_like = not lead.script or any(map(lead.difference.is_like, harness.differences))
            score += _DIFFERENCE_SCORE if is_like else _DIFFERENCE_SCORE // 2
        return _Trial(script, placement, harness, score)

    def _draw_variant(self, parent: Script | None) -> Script:
        sampler = self._sampler
        if parent is None:
            sampler.reset_swarm()
            parent = Script(
                self._scripting.generate_setup(sampler), tuple(self._scripting.generate_operations(sampler))
            )
        # Further options would mostly lead to other, more frequent bugs.
        sampler.reset_swarm(density=0.0)
        script = self._scripting.adapt_script(sampler, parent, is_minimal_stake=False)
        while self._random.random() < 0.3:
            script = structs.replace(script, operations=mutate_items(sampler, script.operations))
        return script

    def _search_fork(self, lead: Lead) -> int:
        """Climb toward a fork from the lead's script, or from new ones. Return as `_add_scenario` does."""
        random, cost_limit = self._random, self.executor.cost + ATTEMPT_COST
        pool: list[_Trial] = []
        variant_count, other_fork = 0, None
        while self.executor.cost < cost_limit or variant_count < _MIN_VARIANT_COUNT:
            variant_count += 1
            parent, placement = lead.script, self._draw_placement(lead.difference)
            if pool and random.random() < (0.7 if pool[0].score >= _DIFFERENCE_SCORE // 2 else 0.3):
                parent, placement = random.choice(pool[: random.randint(1, _POOL_SIZE)])[:2]
            trial = self._run_trial(self._draw_variant(parent), placement, lead)
            if not trial.harness.fork_height:
                pool = sorted([trial, *pool], key=lambda each: -each.score)[:_POOL_SIZE]
            elif lead.script and trial.score < _DIFFERENCE_SCORE:
                other_fork = trial
            elif attempt_count := self._add_fork(trial, lead):
                return attempt_count
        # A fork with another symptom can be the same bug's, or a frequent bug's that must not end the search.
        if other_fork is not None:
            self._add_fork(other_fork, lead)
        return 0

    def _add_fork(self, trial: _Trial, lead: Lead) -> int:
        return self._add_scenario(export_scenario(self._refine_fork(trial, lead).harness))

    def _refine_fork(self, trial: _Trial, lead: Lead) -> _Trial:
        """Return a fork with fewer operations, in which the suspect holds as little stake as it can."""
        executor, suspects = self.executor, trial.placement[:1]
        cost_limit, best = executor.cost + _MAX_REFINEMENT_COST, trial

        def measure_share(each: _Trial) -> float:
            return compute_stake_share(executor.protocol, each.harness.cast.scenario, suspects)

        def try_script(script: Script, placement: Placement) -> bool:
            nonlocal best
            if executor.cost > cost_limit:
                return False
            other = self._run_trial(script, placement, lead)
            is_same_fork = bool(other.harness.fork_height) and other.score >= min(
                trial.score, _DIFFERENCE_SCORE
            )
            if is_better := is_same_fork and measure_share(other) <= measure_share(best):
                best = other
            return is_better

        grammar, placement = self._grammar, trial.placement
        minimize_script(grammar, best.script, lambda script: try_script(script, placement))
        minimal, placement = best.script, placement._replace(helper=placement.reference)
        for _ in range(_STAKE_VARIANT_COUNT * (measure_share(best) > _MINIMAL_STAKE_SHARE)):
            # Minimization can have removed operations that only other stakes need.
            parent = self._random.choice((minimal, trial.script))
            if try_script(
                self._scripting.adapt_script(self._sampler, parent, is_minimal_stake=True), placement
            ):
                break
        return best
