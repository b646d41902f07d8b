"""Registers a set of builds again after a restore or a prune, so that the results of its tasks count."""

import time
from functools import partial
from http import HTTPStatus

import msgspec

from forkhunt.cluster import records
from forkhunt.cluster.api import BuildSet, CampaignSpec
from forkhunt.cluster.coordinator.replication.builds import BuildCache
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.signatures import Signer
from forkhunt.cluster.coordinator.state import retirement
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
        await self._save_builds(build_set)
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
        if self._state.prune_count:
            await self._save_builds(build_set)

    async def restore_pruned_builds(self, submission: Submission) -> None:
        """If a late result has given pruned builds evidence or triage, save and name them again."""
        builds = self._state.builds.get(submission.task.build_set)
        if builds is None or not builds.summary_key or not retirement.needs_files(self._state, builds):
            return
        await self._save_builds(builds.build_set)
        campaign = self._state.campaign_index.list_campaigns(builds.id)[0]
        # No prune so far covers this copy, so storage nodes keep the builds that it names.
        self._log.append_record(
            records.CampaignStarted(campaign.id, builds.id, campaign.spec, SYSTEM_ACTOR, campaign.started_at)
        )
        await self._log.save_records()
        await self._save_builds(builds.build_set)

    async def _save_builds(self, build_set: BuildSet) -> None:
        digests = {build.digest for build in build_set.builds.values()}
        for digest in digests:
            try:
                await self._builds.save_build(digest)
            except RequestError:
                self.requested_digests |= digests
                raise RequestError(HTTPStatus.FAILED_DEPENDENCY, f"build {digest} is lost") from None


def _encode_build_set(build_set_id: str, build_set: BuildSet) -> bytes:
    return msgspec.json.encode(["assigned", build_set_id, build_set], order="sorted")
