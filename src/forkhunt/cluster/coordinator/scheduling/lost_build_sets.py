"""Registers a set of builds again when a restore has lost it, so that the results of its tasks count."""

import time
from functools import partial
from http import HTTPStatus

import msgspec

from forkhunt.cluster import records
from forkhunt.cluster.api import BuildSet, CampaignSpec
from forkhunt.cluster.coordinator.replication.builds import BuildCache
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.signatures import Signer
from forkhunt.cluster.coordinator.state.decision_records import SYSTEM_ACTOR
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.tasks import Assignment, Submission
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.model.campaign import MAX_SEED

# Its limits keep it apart from the campaigns that admins start.
_create_spec = partial(CampaignSpec, scenario_limit=1, seed=MAX_SEED)


class BuildSetRecovery:
    """Other workers run what it registers, so it accepts only builds that a coordinator had assigned."""

    def __init__(self, log: ReplicatedLog, state: CoordinatorState, builds: BuildCache, signer: Signer):
        self._log = log
        self._state = state
        self._builds = builds
        self._signer = signer
        # The lost builds that workers may upload.
        self.requested_digests: set[str] = set()

    def sign_assignment(self, assignment: Assignment) -> None:
        """Set the `signature` of `assignment`."""
        message = _encode_build_set(assignment.task.build_set, assignment.build_set)
        assignment.signature = self._signer.sign_message(message)

    async def restore_build_set(self, submission: Submission) -> None:
        """Add a stopped campaign if the builds of `submission` have none. Status 424 asks for their files."""
        build_set_id, build_set = submission.task.build_set, submission.build_set
        if build_set_id in self._state.builds or build_set is None:
            return
        await self._log.synchronize()
        is_assigned = self._signer.is_authentic(
            _encode_build_set(build_set_id, build_set), submission.signature
        )
        if build_set_id in self._state.builds or not is_assigned:
            return
        digests = {build.digest for build in build_set.builds.values()}
        for digest in digests:
            try:
                await self._builds.save_build(digest)
            except RequestError:
                self.requested_digests |= digests
                raise RequestError(HTTPStatus.FAILED_DEPENDENCY, f"build {digest} is lost") from None
        spec = _create_spec(build_set)
        campaign = spec.get_id()
        self._log.append_record(
            records.CampaignStarted(
                campaign,
                build_set_id,
                spec,
                SYSTEM_ACTOR,
                time.time(),
                restored_sequence_number=len(self._state.campaigns) + 1,
            )
        )
        self._log.append_record(records.CampaignClosed(campaign, "stopped", 0.0))
        await self._log.save_records()


def _encode_build_set(build_set_id: str, build_set: BuildSet) -> bytes:
    return msgspec.json.encode(["assigned", build_set_id, build_set], order="sorted")
