"""Starts the rules that act inside a daemon's process. They end with the instance."""

from forkhunt.model.daemon import Launch
from forkhunt.model.events import CURRENT_HEIGHT, EVENT_HEADER, LOG_EVENT, EventTrigger
from forkhunt.model.node_rules import FUNCTION_EVENT, RuleInput, decode_rule_input
from forkhunt.model.scenario import Edit, Observe, Suspend
from forkhunt.runtimes.native.console import Console
from forkhunt.runtimes.native.message_editor import MessageEditor
from forkhunt.runtimes.native.outbox import Outbox
from forkhunt.runtimes.native.process_group import ProcessGroup
from forkhunt.runtimes.native.scheduler import MILLISECOND_NS
from forkhunt.runtimes.native.suspensions import FunctionObserver, Suspension


class NodeRules:
    """A rule for a channel or function that this build lacks has no effect: it can be for another one."""

    def __init__(self, launch: Launch, processes: ProcessGroup, outbox: Outbox, console: Console) -> None:
        self._launch, self._processes, self._outbox, self._console = launch, processes, outbox, console
        self._pending: list[RuleInput] = []
        self._editor: MessageEditor | None = None

    def take_input(self, payload: bytes) -> bool:
        """Start the rule in the SUBMIT `payload` once the clock is set. Return False if it has none."""
        if (item := decode_rule_input(payload)) is None:
            return False
        self._pending.append(item)
        self._processes.daemon.scheduler.deadlines[self._start_rules] = 0
        return True

    def _add_event(self, name: str, detail: str) -> None:
        # A daemon runs thousands of functions, which would displace its log.
        if name != FUNCTION_EVENT:
            self._console.append_log(f"forkhunt: {name}: {detail}\n".encode())
        header = EVENT_HEADER.pack(EventTrigger(event=name).compute_code(), CURRENT_HEIGHT, 0)
        self._outbox.add_events([(LOG_EVENT, header + f"{name} {detail}".encode())])

    def _start_rules(self) -> None:
        process, scheduler, launch = self._processes.server, self._processes.daemon.scheduler, self._launch
        del scheduler.deadlines[self._start_rules]
        items, self._pending = self._pending, []
        # The node has not joined yet, or its daemon has stopped.
        if process is None:
            return
        if self._editor is not None and self._editor.process is not process:
            self._editor = None
        for item in items:
            duration_ns = item.rule.duration_ms * launch.time_scale * MILLISECOND_NS
            end_ns = scheduler.get_time() + duration_ns
            match item.rule:
                case Suspend():
                    Suspension(item.rule, duration_ns, process, self._add_event).arm()
                case Observe(subject="functions"):
                    FunctionObserver(end_ns, process, self._add_event).arm()
                case _ if launch.messages is not None:
                    self._editor = self._editor or MessageEditor(
                        launch.messages, item.protocol, launch, process, self._add_event
                    )
                    if isinstance(item.rule, Edit):
                        self._editor.start_edit(item.rule, end_ns)
                    else:
                        self._editor.start_observation(end_ns)
