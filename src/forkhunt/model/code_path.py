"""The code that a build runs before it fails. It tells apart bugs that fail one assertion."""

from forkhunt.model.scenario import Record


class CodePath(Record):
    """`sites` is a bit mask of the comparisons, stores and calls that ran, by the index of their switch.

    Some node that fails ran each of `functions`, and every such node all `required_functions`. The functions
    that a cluster without rules runs are not required, and the `sites` of a minimized form include theirs.
    """

    sites: bytes
    functions: tuple[str, ...]
    required_functions: tuple[str, ...]

    def is_reached_by(self, other: "CodePath") -> bool:
        """Test whether `other` runs every function in which the bug of this path can be."""
        return set(self.required_functions) <= set(other.functions)

    def covers(self, other: "CodePath") -> bool:
        """Test whether `other` runs this path, and no further code that could have a bug of its own."""
        sites, other_sites = (int.from_bytes(item.sites, "little") for item in (self, other))
        return self.is_reached_by(other) and not other_sites & ~sites
