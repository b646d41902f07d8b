"""The tree that a node finds after a power loss."""

from collections.abc import Mapping, Sequence
from random import Random

from msgspec import structs

from forkhunt.model.revision import Revision
from forkhunt.runtimes.native.ext4.journal import Journal
from forkhunt.runtimes.native.ext4.operations import ContentOperation, Install, Operation, SyncOperation
from forkhunt.runtimes.native.ext4.tree import Tree, decode_tree
from forkhunt.runtimes.native.ext4.writeback import Writeback


def _move_syncs_to_start(operations: Sequence[Operation]) -> list[Operation]:
    """A sync is logged when it ends, but Linux promises only the changes from before its start."""
    positions, install_indexes = [], {}
    for index, operation in enumerate(operations):
        position = index, 1
        if isinstance(operation, Install):
            install_indexes[operation.number] = index
        elif isinstance(operation, SyncOperation):
            # An initial file can enter the tree during its sync.
            position = max(index - operation.overlap_count, install_indexes.get(operation.number, -1) + 1), 0
        positions.append(position)
    return [operations[index] for index in sorted(range(len(operations)), key=positions.__getitem__)]


class PowerLoss:
    """A power loss at `time_ms`, after `operations` on the encoded `durable_tree`."""

    def __init__(
        self, durable_tree: bytes, operations: Sequence[Operation], time_ms: int, revision: Revision
    ) -> None:
        self._revision = revision
        self._durable_tree, self._operations = durable_tree, _move_syncs_to_start(operations)
        self.cached_tree = decode_tree(durable_tree)
        self.journal = Journal(self.cached_tree, self._operations, time_ms, revision)

    def replay_journal(self, commit_ends: Mapping[int, int]) -> tuple[Tree, dict[int, Writeback]]:
        """Return the tree if each disk has committed the first `commit_ends[disk]` operations.

        Its files have their synced content. The second result has their other outcomes, by inode number.
        """
        tree, journal, writebacks = decode_tree(self._durable_tree), self.journal, {}
        for index, operation in enumerate(self._operations):
            number = operation.number
            is_committed = index < commit_ends[journal.get_disk(number)]
            if not isinstance(operation, ContentOperation):
                if isinstance(operation, Install) and operation.directory not in tree.inodes:
                    # An earlier release created its directory, and that was not committed.
                    tree.apply_operation(structs.replace(operation, name=b""))
                elif is_committed or isinstance(operation, Install):
                    tree.apply_operation(operation)
            elif index < journal.get_data_end(number):
                tree.apply_operation(operation)
            elif number in tree.inodes:
                if number not in writebacks:
                    writebacks[number] = Writeback(tree.inodes[number], self._revision)
                writebacks[number].add_operation(operation, is_committed)
        return tree, writebacks

    def get_expected_tree(self) -> Tree:
        """Return what survives if the kernel has written nothing before it had to."""
        tree, writebacks = self.replay_journal(self.journal.expected_ends)
        for writeback in writebacks.values():
            writeback.keep_nothing()
        return tree

    def draw_tree(self, random: Random) -> Tree:
        """Return what survives after random background commits and writeback."""
        commit_ends, last_end = {}, len(self._operations)
        for disk in sorted({inode.disk for inode in self.cached_tree.inodes.values()}):
            any_end = random.randint(self.journal.certain_ends[disk], last_end)
            commit_ends[disk] = random.choice((self.journal.expected_ends[disk], any_end, any_end, last_end))
        tree, writebacks = self.replay_journal(commit_ends)
        for writeback in writebacks.values():
            writeback.keep_random_part(random)
        return tree
