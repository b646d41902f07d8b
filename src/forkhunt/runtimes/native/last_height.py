"""The scenario's last height, as a node sees it."""


class LastHeight:
    """A node's steps so far are the same for any `value` from `highest_tested` on."""

    def __init__(self, value: int) -> None:
        self.value = value
        self.highest_tested = 0

    def limit_height(self, height: int) -> int:
        """Return `height`, or the last height if that is lower."""
        if height > self.highest_tested:
            self.highest_tested = height
        return height if height < self.value else self.value
