"""Exception types that say who is at fault."""

from forkhunt.runtimes.interface import StepError


class ClientError(Exception):
    """The client crashed, exited or exceeded a limit. The message is equal for equal causes."""


class ExitError(ClientError):
    """The process exited with `status`. For a daemon, that is a failure."""

    def __init__(self, status: int) -> None:
        super().__init__(f"exited with status {status}")
        self.status = status


class SignalError(ClientError):
    """The signal `number` has terminated the process."""

    def __init__(self, message: str, number: int) -> None:
        super().__init__(message)
        self.number = number


class LimitError(ClientError):
    """The client exceeded a limit that Linux does not have. gaps.py decides whether that is its failure."""


class MemoryLimitError(LimitError):
    """The limit is that of a process's memory."""


class StepLimitError(LimitError):
    """The limit is that of a step's calls or CPU time."""


class CpuTimeError(StepLimitError):
    """The limit is that of a step's CPU time, which a faster host may not reach."""


class DeniedCallError(Exception):
    """The current system call is unsupported with these arguments, which the message names."""


class UnsupportedError(StepError):
    """The build needs what the runtime or the host lacks. No client has failed."""


class MissingInstructionError(UnsupportedError):
    """The build ran an instruction that another host can have."""

    is_portable = False


class SystemCallError(Exception):
    """The current system call returns the error `code` to the client."""

    def __init__(self, code: int) -> None:
        super().__init__(code)
        self.code = code


class SandboxError(Exception):
    """The host cannot run the client. This is never reported as the client's failure."""
