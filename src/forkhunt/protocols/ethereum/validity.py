"""The rule that an honest node accepts exactly the blocks that the specification accepts."""

from collections.abc import Iterator, Sequence

from msgspec import structs

from forkhunt.model.segment import compute_block_id
from forkhunt.model.violation import BLOCK_VALIDITY, NO_HEIGHT, StepLog, Violation
from forkhunt.protocols.ethereum.evidence import Evidence, read_evidence
from forkhunt.protocols.ethereum.reference import (
    ReferenceChain,
    State,
    Verdict,
    describe_difference,
    load_chain,
)


def _list_block_ids(verdict: Verdict) -> list[bytes]:
    """A client names a rejected block by its block root or its state root."""
    return [
        compute_block_id(f"0x{bytes(root).hex()}".encode())
        for root in (verdict.root, verdict.block.state_root)
    ]


class JudgedRun:
    """`acceptances` has the verdict on each logged block, unless an ancestor is invalid or missing.

    `states` has the specification's state after each valid block, by block root.
    """

    def __init__(self, chain: ReferenceChain, evidence: Sequence[Evidence]) -> None:
        self.chain, self.evidence = chain, evidence
        self.states: dict[bytes, State] = {chain.genesis_root: chain.genesis}
        self.acceptances: list[tuple[Evidence, Verdict]] = []
        for item in evidence:
            if item.kind == "block" and (verdict := chain.judge_block(item.data, self.states)):
                self.acceptances.append((item, verdict))
                if not verdict.error:
                    self.states[verdict.root] = verdict.state

    def find_onset(self, node: int, verdict: Verdict) -> int | None:
        """Return when `node` logged the parent of that block. Any later state or block can be wrong."""
        steps = (item.step for item, other in self.acceptances if other.root == verdict.block.parent_root)
        return next((step.time_ms for step in steps if step.node == node), None)

    def _compare_state(self, state: State, verdict: Verdict) -> str:
        """Return how `state` differs from the expected one, if it is next to the block of `verdict`."""
        block, header = verdict.block, state.latest_block_header
        parent_state = self.states[block.parent_root]
        if header.hash_tree_root() == _hash_pending_header(header, block):
            if verdict.state is not None:
                return describe_difference(state, verdict.state)
            expected = self.chain.execute_with_expected_withdrawals(parent_state, block)
            ignored_fields = "latest_block_header", "latest_execution_payload_header"
            return "" if expected is None else describe_difference(state, expected, ignored_fields)
        if header.hash_tree_root() == block.parent_root:
            return describe_difference(state, self.chain.advance_state(parent_state, state.slot))
        return ""

    def explain_state(self, client: str, verdict: Verdict) -> str:
        """Return a sentence on the first wrong field in the state of `client` at that block, or ""."""
        slots = range(self.states[verdict.block.parent_root].slot + 1, verdict.block.slot + 1)
        for item in self.evidence:
            is_own_state = item.kind == "state" and item.step.client == client
            state = self.chain.decode_state(item.data, slots) if is_own_state else None
            if state is not None and (difference := self._compare_state(state, verdict)):
                return f". In the state of node {item.step.node} at slot {state.slot}, {difference}"
        return ""


def _hash_pending_header(header: State, block: State) -> bytes:
    """Return the root of the `latest_block_header` right after `block`, which lacks its state root."""
    pending = type(header)(
        slot=block.slot,
        proposer_index=block.proposer_index,
        parent_root=block.parent_root,
        body_root=block.body.hash_tree_root(),
    )
    return bytes(pending.hash_tree_root())


def judge_run(log: StepLog) -> JudgedRun | None:
    """Return None if no node has logged the genesis, as with a description that lacks `log.evidence`."""
    evidence = list(read_evidence(log))
    first_items = {item.kind: item.data for item in reversed(evidence)}
    if not {"config", "genesis"} <= first_items.keys():
        return None
    return JudgedRun(load_chain(first_items["config"], first_items["genesis"]), evidence)


def _list_wrong_acceptances(log: StepLog, run: JudgedRun) -> Iterator[Violation]:
    """Yield the first invalid block that each client accepts."""
    clients = set()
    for (step, _, _), verdict in run.acceptances:
        if verdict.error and step.node in log.honest_nodes and step.client not in clients:
            clients.add(step.client)
            yield Violation(
                node=step.node,
                client=step.client,
                rule=BLOCK_VALIDITY,
                height=NO_HEIGHT,
                round=int(verdict.block.slot),
                step_index=step.step_index,
                time_ms=step.time_ms,
                detail=(
                    f"it accepted the block 0x{verdict.root.hex()} of slot {verdict.block.slot}, which the "
                    f"specification rejects: {verdict.error}{run.explain_state(step.client, verdict)}"
                ),
                other_suspects=log.list_earlier_clients(step.step_index),
                onset_ms=run.find_onset(step.node, verdict),
            )


def _judge_rejection(log: StepLog, run: JudgedRun, rejection: Violation) -> Violation | None:
    """Return `rejection` with the blame that the specification gives, or None if an acceptor is at fault."""
    verdicts = [
        verdict
        for item, verdict in run.acceptances
        if item.step.node in log.honest_nodes and rejection.value in _list_block_ids(verdict)
    ]
    if not verdicts:
        return rejection
    if any(verdict.error for verdict in verdicts):
        return None
    return structs.replace(
        rejection,
        rule=BLOCK_VALIDITY,
        round=int(verdicts[0].block.slot),
        value=b"",
        detail=(
            f"{rejection.detail}. The specification accepts that block"
            + run.explain_state(rejection.client, verdicts[0])
        ),
        other_suspects=log.list_earlier_clients(rejection.step_index),
        onset_ms=run.find_onset(rejection.node, verdicts[0]),
    )


def list_validity_violations(
    log: StepLog, run: JudgedRun, rejections: Sequence[Violation]
) -> Iterator[Violation]:
    """Yield the violations of block validity. Those of `rejections` that stay undecided name both clients."""
    yield from _list_wrong_acceptances(log, run)
    yield from filter(None, (_judge_rejection(log, run, rejection) for rejection in rejections))
