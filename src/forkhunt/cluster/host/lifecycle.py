"""What the process of every node does when it starts and stops."""

import logging
import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from forkhunt.cluster.host import disk, logs, processes

_logger = logging.getLogger(__name__)


@contextmanager
def run_node(
    name: str, directory: Path, log_format: logs.LogFormat | None, parent_id: int | None
) -> Iterator[None]:
    """Set up the process as the node `name`, and lock `directory`. It dies with `parent_id`, if given."""
    if parent_id is not None:
        processes.exit_with_parent(parent_id)
    processes.raise_open_file_limit()
    logs.configure_logging(log_format or ("text" if sys.stderr.isatty() else "json"), name)
    if parent_id is not None:
        logs.forward_full_disk_reports()
    with disk.report_full_disk(), disk.lock_directory(directory):
        _logger.info("node started", extra={"pid": os.getpid(), "directory": directory})
        try:
            yield
        except Exception as error:
            _logger.error("node failed", extra={"error": repr(error)})
            raise
    _logger.info("node stopped")
