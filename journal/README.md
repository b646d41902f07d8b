# Journal

Each entry records one decision or one bug, with its numbers and the options that failed.
Entries describe the project as it was on their date.
[targets.md](targets.md) has the measured result of each target.
`python scripts/index_journal.py` writes this page.

## Decisions

| Date | Entry |
|---|---|
| 2027-01-08 | [Broken builds, and what counts as a fix](decisions/broken-builds.md) (partly superseded) |
| 2027-01-08 | [Bugs that change no output](decisions/hidden-failures.md) |
| 2027-01-08 | [Client builds](decisions/client-builds.md) |
| 2027-01-08 | [CometBFT and Malachite in one cluster](decisions/tendermint.md) |
| 2027-01-08 | [Command speed, large builds, long runs and worker memory](decisions/command-speed.md) |
| 2027-01-08 | [Described daemons: real TCP, and settings that travel with a build](decisions/described-daemons.md) |
| 2027-01-08 | [File formats and start-up time](decisions/file-formats.md) |
| 2027-01-08 | [Hosts that are refused](decisions/hosts.md) |
| 2027-01-08 | [Libraries for plumbing](decisions/plumbing.md) |
| 2027-01-08 | [Minimization](decisions/minimization.md) |
| 2027-01-08 | [Model check of storage and the gate](decisions/model-check.md) |
| 2027-01-08 | [Nerova payloads: representation, generation and signatures](decisions/payloads.md) |
| 2027-01-08 | [One measure of work](decisions/work-clock.md) |
| 2027-01-08 | [One scheduler](decisions/scheduler.md) |
| 2027-01-08 | [One sink for all observations](decisions/observation-sink.md) |
| 2027-01-08 | [Probes, source locations and coverage](decisions/coverage.md) |
| 2027-01-08 | [Raft through the plug-in interface](decisions/raft.md) |
| 2027-01-08 | [Scheduling: workers prefer one coordinator](decisions/cluster-scheduling.md) |
| 2027-01-08 | [Scripts and lifting](decisions/stages.md) |
| 2027-01-08 | [Search: which feedback pays](decisions/search.md) |
| 2027-01-08 | [Searching daemons: events, planned rounds and series of faults](decisions/daemon-search.md) |
| 2027-01-08 | [Signatures and duplicates](decisions/signatures.md) |
| 2027-01-08 | [Speed on one core](decisions/one-core-speed.md) |
| 2027-01-08 | [Start-up: compilation, build transfers, long confirmations and executor memory](decisions/start-up.md) |
| 2027-01-08 | [The BFT layer: a vote codec, edits and cohorts](decisions/bft-layer.md) |
| 2027-01-08 | [The WebAssembly runtime](decisions/wasm-runtime.md) |
| 2027-01-08 | [The baseline](decisions/baseline.md) |
| 2027-01-08 | [The dashboard, monitoring and revocation](decisions/dashboard.md) |
| 2027-01-08 | [The fleet](decisions/fleet.md) |
| 2027-01-08 | [The history check](decisions/history-check.md) |
| 2027-01-08 | [The native file system](decisions/native-file-system.md) |
| 2027-01-08 | [The native runtime](decisions/native-runtime.md) |
| 2027-01-08 | [The protocol and the event kernel](decisions/simulator.md) |
| 2027-01-08 | [The rebuilt search and triage on unseen bugs](decisions/unseen-bugs.md) |
| 2027-01-08 | [The replicated log: one stream per writer](decisions/replicated-log.md) |
| 2027-01-08 | [The rule monitor](decisions/rule-monitor.md) |
| 2027-01-08 | [Timings of the first two releases](decisions/earlier-timings.md) |
| 2027-01-08 | [Traffic and storage that do not grow with hits](decisions/hit-storage.md) |
| 2027-01-08 | [What `clean` has to account for](decisions/gate-evidence.md) |
| 2027-01-09 | [One mechanism for each job](decisions/one-mechanism.md) |
| 2027-01-10 | [A check is no campaign](decisions/checks.md) |
| 2027-01-10 | [A check runs every problem on its base](decisions/check-against-base.md) |
| 2027-01-10 | [A coordinator's costs against age](decisions/costs-against-age.md) |
| 2027-01-10 | [A fix must leave no untested trigger, and frequent hits must be the item's own](decisions/untested-triggers.md) |
| 2027-01-10 | [A halt that all builds share blocks by default](decisions/shared-halts-block.md) |
| 2027-01-10 | [A restart while another storage node is down](decisions/exclusion.md) |
| 2027-01-10 | [A score for public bugs of released daemons](decisions/real-bug-score.md) |
| 2027-01-10 | [Accounting for every second of an executor](decisions/executor-time.md) |
| 2027-01-10 | [An inconclusive fix is closed once](decisions/closures.md) |
| 2027-01-10 | [Blame follows evidence, and a majority names nobody](decisions/blame-by-evidence.md) |
| 2027-01-10 | [Causes and locations of a daemon's hits](decisions/daemon-causes.md) |
| 2027-01-10 | [Checking acknowledged writes](decisions/lost-writes.md) |
| 2027-01-10 | [Checking the weights of an Ethereum fork choice](decisions/ethereum-weights.md) |
| 2027-01-10 | [Costs, budgets and memory of Ethereum runs](decisions/ethereum-costs.md) |
| 2027-01-10 | [Counts beyond the generators' limits](decisions/counter-solver.md) |
| 2027-01-10 | [Coverage as feedback for daemons](decisions/daemon-feedback.md) |
| 2027-01-10 | [Coverage of native builds, by breakpoints](decisions/breakpoints.md) |
| 2027-01-10 | [Distilling a full corpus](decisions/corpus-distillation.md) |
| 2027-01-10 | [Edited messages at a daemon's send function](decisions/message-edits.md) |
| 2027-01-10 | [Events are records, and a cursor is a causal frontier](decisions/events.md) |
| 2027-01-10 | [Every blocker has an owner and a next step](decisions/owners-and-next-steps.md) |
| 2027-01-10 | [Fewer round trips: Go's monitor thread, empty polls and long reads](decisions/go-monitor.md) |
| 2027-01-10 | [Graceful stops, membership and logins for described daemons](decisions/operator-actions.md) |
| 2027-01-10 | [Images, bisection, the debugger and regression tests](decisions/from-an-image-to-a-debugger.md) |
| 2027-01-10 | [Log lines that no pattern needs](decisions/log-filter.md) |
| 2027-01-10 | [Many attempts in one run of a daemon](decisions/many-attempts-in-a-run.md) |
| 2027-01-10 | [Minimizing a daemon's long hits](decisions/daemon-minimization.md) |
| 2027-01-10 | [New builds skip most hits of a retired frequent bug](decisions/skipped-hits.md) |
| 2027-01-10 | [One bounded regression set for each protocol](decisions/regression-set.md) |
| 2027-01-10 | [One description for all releases of a daemon](decisions/one-description-for-all-releases.md) |
| 2027-01-10 | [One revision for what a daemon observes](decisions/behavior-revisions.md) |
| 2027-01-10 | [One test of a fix, which needs strong evidence](decisions/test-of-a-fix.md) |
| 2027-01-10 | [One thread shows the progress of every command](decisions/progress.md) |
| 2027-01-10 | [Pruning, and checkpoints that outlast an upgrade](decisions/pruning.md) |
| 2027-01-10 | [Prysm and Lodestar as a bundled target](decisions/ethereum-target.md) |
| 2027-01-10 | [Races, by suspending one thread](decisions/thread-suspensions.md) |
| 2027-01-10 | [Requests as scenario rules](decisions/request-rules.md) |
| 2027-01-10 | [Scheduling costs what the active work costs](decisions/active-work.md) |
| 2027-01-10 | [Sealed segments](decisions/segments.md) |
| 2027-01-10 | [Sets of builds retire](decisions/retirement.md) |
| 2027-01-10 | [Snapshots and a step cache for daemons](decisions/native-snapshots.md) |
| 2027-01-10 | [The cost of triage](decisions/cost-of-triage.md) |
| 2027-01-10 | [The executable specification as Ethereum's reference model](decisions/ethereum-reference-model.md) |
| 2027-01-10 | [The last units of a campaign](decisions/last-units.md) |
| 2027-01-10 | [Threads that spin without a call](decisions/spin-loops.md) |
| 2027-01-10 | [Three conditions of a fix](decisions/three-conditions-of-a-fix.md) |
| 2027-01-10 | [What a verdict is worth](decisions/worth-of-a-verdict.md) |
| 2027-01-10 | [What remains of the wrong answers known at 7df98ba](decisions/state-of-the-known-bugs.md) |
| 2027-01-10 | [Where a campaign's time goes on a real fleet](decisions/where-the-time-goes.md) |
| 2027-01-10 | [Where the CPU time of daemons goes](decisions/daemon-profile.md) |
| 2027-01-10 | [Which Raft halts are allowed after a change of membership](decisions/raft-halts.md) |

## Independent checks

| Date | Entry |
|---|---|
| 2027-01-10 | [A campaign on unpatched Prysm and Lodestar](checks/ethereum-unpatched.md) |
| 2027-01-10 | [A check of the regression set, retirement and pull-request checks](checks/gate.md) |
| 2027-01-10 | [Check of images, bisection, the debugger, regression tests and daemon operations](checks/tester-workflow.md) |
| 2027-01-10 | [Check of scheduling, restores and read tokens](checks/cluster.md) |
| 2027-01-10 | [Independent check of blame, shared halts and lost writes](checks/tester-blame.md) |
| 2027-01-10 | [Independent check of edits, suspensions, traced causes and the step cache](checks/tester-daemons.md) |
| 2027-01-10 | [Independent check of events, checks and closures, and the round's final check](checks/tester-promises-final.md) |
| 2027-01-10 | [Independent check of the cluster under faults](checks/tester-promises.md) |
| 2027-01-10 | [Independent check of the native runtime's fixes](checks/tester-native.md) |
| 2027-01-10 | [Independent check of the test of a fix](checks/tester-fixes.md) |
| 2027-01-10 | [Independent check of untested triggers](checks/tester-fixes-triggers.md) |
| 2027-01-10 | [One long campaign on the hard bugs](checks/long-hard-campaign.md) |
| 2027-01-10 | [Starting six daemons that the simulator had never run](checks/six-unseen-daemons.md) |
| 2027-01-10 | [The figures of 0.4.0 and earlier releases](checks/earlier-figures.md) |
| 2027-01-10 | [The first score of the unseen Ethereum bugs](checks/ethereum-unseen.md) |
| 2027-01-10 | [The history checker's rule for inherited fixes is right, but less strict in two cases](checks/tester-history-checker.md) |
| 2027-01-10 | [Three unseen bug sets: Ethereum, real daemons and F](checks/unseen-bug-sets.md) |
| 2027-01-10 | [Tracing the reports on the latest daemons](checks/latest-daemon-releases.md) |
| 2027-01-10 | [Trial of the manual in three roles](checks/tester-manual.md) |
| 2027-01-10 | [Trials on real bugs, known and unseen](checks/real-bug-trials.md) |

## Bugs

| Date | Entry |
|---|---|
| 2027-01-08 | [What `explain` shows, and how a fix is tested](bugs/explain.md) |
| 2027-01-09 | [A Latin-1 reason and an upper-case identity failed](bugs/command-line-arguments.md) |
| 2027-01-09 | [A Python daemon's finding from b9eb912 did not replay](bugs/realloc-in-earlier-findings.md) |
| 2027-01-09 | [A better form replaced the listed one](bugs/replaced-forms.md) |
| 2027-01-09 | [A bug that most builds share names the correct client: open](bugs/bug-of-the-majority.md) (superseded) |
| 2027-01-09 | [A contradiction that 0.1.0 stored made correct builds `incomplete`](bugs/contradiction-of-the-first-release.md) |
| 2027-01-09 | [A cut-off coordinator added a unit to a settled campaign](bugs/unit-saved-after-settlement.md) |
| 2027-01-09 | [A daemon that rejected every transaction was `fixed`](bugs/rejected-transactions.md) |
| 2027-01-09 | [A daemon's `query` never read a rewritten height again](bugs/rewritten-heights.md) |
| 2027-01-09 | [A daemon's failure was fixed by rewording its log line](bugs/reworded-failure-line.md) (superseded) |
| 2027-01-09 | [A daemon's report was fixed by renaming a file or rewording a log line](bugs/reports-hidden-by-a-release.md) |
| 2027-01-09 | [A damaged build in a worker's cache was stored as a rejected scenario](bugs/damaged-build-read-as-a-rejected-scenario.md) |
| 2027-01-09 | [A damaged copy of a build ran with default settings](bugs/damaged-build-ran-with-defaults.md) |
| 2027-01-09 | [A diagram omitted the fault, or highlighted another height](bugs/diagram-without-the-fault.md) |
| 2027-01-09 | [A different decision was dropped if its results were pruned](bugs/pruned-results-hid-a-decision.md) |
| 2027-01-09 | [A divergence whose triage failed did not reach the next release](bugs/unsaved-divergences.md) |
| 2027-01-09 | [A false finding or report needs a waiver for each later release](bugs/false-evidence-of-earlier-releases.md) (partly superseded) |
| 2027-01-09 | [A false justification stalled the correct CometBFT build](bugs/false-justification-stalls-cometbft.md) |
| 2027-01-09 | [A fork of one build was summarized as that of a mixed cluster](bugs/fork-beyond-the-last-height.md) |
| 2027-01-09 | [A hash decided which of two daemons a finding named](bugs/tie-between-two-daemons.md) (partly superseded) |
| 2027-01-09 | [A large restart exhausts the fuel of correct clients: no wrong verdict](bugs/large-restart-fuel.md) |
| 2027-01-09 | [A large scenario limit made the dashboard show `unavailable`](bugs/dashboard-large-limit.md) |
| 2027-01-09 | [A later campaign showed the bundle and the names of the first](bugs/occurrences-of-a-campaign.md) |
| 2027-01-09 | [A limited reader got the id of another client's finding](bugs/link-to-a-hidden-finding.md) |
| 2027-01-09 | [A limited reader saw no waivers, and links to hidden findings](bugs/limited-readers-and-waivers.md) |
| 2027-01-09 | [A long campaign counted too few scenarios with two schedulers](bugs/undercount-with-two-schedulers.md) |
| 2027-01-09 | [A longer timeout passed for a fix](bugs/longer-timeout-as-a-fix.md) (superseded) |
| 2027-01-09 | [A new entry in `variants` fixed a finding](bugs/daemon-variant-indexes.md) |
| 2027-01-09 | [A process that the host killed could count as a client failure](bugs/killed-process-as-client-failure.md) |
| 2027-01-09 | [A recheck named a fixed build beside its faulty previous release](bugs/recheck-names-a-fixed-release.md) (superseded) |
| 2027-01-09 | [A recheck ran new builds with the faults of an earlier runtime](bugs/earlier-faults-on-new-builds.md) |
| 2027-01-09 | [A repair deleted a saved record](bugs/storage-repair-deleted-a-record.md) |
| 2027-01-09 | [A repeated restore did not say that the first was complete](bugs/repeated-complete-restore.md) |
| 2027-01-09 | [A report's message accused the correct builds](bugs/majority-accused-in-a-message.md) |
| 2027-01-09 | [A rerun in flight during a restore dropped its client failure](bugs/known-report-lost-in-a-restore.md) |
| 2027-01-09 | [A rerun in flight during a restore occupied its executor for ever](bugs/rerun-in-flight-during-a-restore.md) |
| 2027-01-09 | [A rerun invented a downgrade, and blocked correct builds](bugs/invented-downgrade.md) |
| 2027-01-09 | [A rerun omitted its upgrade, and the gate said `clean`](bugs/omitted-upgrades.md) |
| 2027-01-09 | [A restore lost a unit's early candidates, and the unit still completed](bugs/evidence-sent-ahead-of-a-restore.md) |
| 2027-01-09 | [A restore made coordinators reject divergences that workers still held](bugs/results-of-tasks-lost-in-a-restore.md) |
| 2027-01-09 | [A rollback to a release with the same bug was `fixed`](bugs/rollback-as-a-fix.md) (superseded) |
| 2027-01-09 | [A rule at a misspelled event never fired](bugs/misspelled-event.md) |
| 2027-01-09 | [A run ended before the restart that its scenario asked for](bugs/restart-after-the-last-height.md) |
| 2027-01-09 | [A scenario limit was exceeded without a partition](bugs/scenario-limit-with-two-schedulers.md) |
| 2027-01-09 | [A script's violation beyond the fault budget was dropped](bugs/violations-beyond-the-budget.md) |
| 2027-01-09 | [A second build that stalled got no report](bugs/second-stalling-build.md) |
| 2027-01-09 | [A settled `clean` became `blocked`](bugs/settled-before-the-reruns-of-other-builds.md) |
| 2027-01-09 | [A shared livelock on a slow network was `clean`](bugs/livelock-on-a-slow-network.md) (partly superseded) |
| 2027-01-09 | [A slow recovery was called a halt](bugs/slow-recovery-called-a-halt.md) |
| 2027-01-09 | [A slow step on one node hid an endless loop on another](bugs/slow-step-hides-endless-loop.md) |
| 2027-01-09 | [A storage node that no coordinator reached read `ready`](bugs/storage-node-cut-off-from-coordinators.md) |
| 2027-01-09 | [A submitted `sanitized` scenario ran on the ordinary build](bugs/sanitized-submission.md) |
| 2027-01-09 | [A true violation named a quorum that the node had](bugs/quorum-of-daemons.md) |
| 2027-01-09 | [A usage error left the previous release's gate reports](bugs/stale-gate-reports.md) |
| 2027-01-09 | [A usage error of `gate` emptied the campaign file](bugs/usage-error-empties-campaign-file.md) |
| 2027-01-09 | [A value in the step of a daemon's failure was not compared](bugs/value-before-daemon-failure.md) |
| 2027-01-09 | [A verdict omitted its latest waivers](bugs/omitted-waivers.md) |
| 2027-01-09 | [A violation was listed under an unrelated crash](bugs/violations-linked-to-crashes.md) |
| 2027-01-09 | [A vote outlived its build](bugs/vote-for-a-dropped-build.md) |
| 2027-01-09 | [A vote that was logged after its send accused a correct peer](bugs/late-vote-logs.md) (partly superseded) |
| 2027-01-09 | [A waiver covered a second bug that fails the same assertion](bugs/two-bugs-of-one-assertion.md) |
| 2027-01-09 | [A waiver covered occurrences that were never tested](bugs/occurrences-of-waived-symptoms.md) |
| 2027-01-09 | [A worker certificate read every stored scenario](bugs/worker-read-every-payload.md) |
| 2027-01-09 | [A worker did not send its coverage again after a restore](bugs/coverage-lost-in-a-restore.md) |
| 2027-01-09 | [A worker of an earlier release gave `clean`](bugs/workers-of-another-release.md) |
| 2027-01-09 | [A write during an fsync became durable with it](bugs/write-during-a-sync.md) |
| 2027-01-09 | [A wrong clock left findings `pending`](bugs/latest-campaign-by-wall-clock.md) |
| 2027-01-09 | [Acknowledged decisions were lost or undone](bugs/decisions-with-one-id.md) |
| 2027-01-09 | [After a failover, the finder confirmed its own finding](bugs/confirmation-after-a-failover.md) |
| 2027-01-09 | [All three attempts of a task went to one failing worker](bugs/retries-on-the-failing-worker.md) |
| 2027-01-09 | [An acknowledged stop was lost if failures had closed the campaign](bugs/stop-of-a-closed-campaign.md) |
| 2027-01-09 | [An argument that is not UTF-8 gave an internal error](bugs/arguments-that-are-not-utf-8.md) |
| 2027-01-09 | [An audit compared the digests of two versions](bugs/audit-after-an-upgrade.md) |
| 2027-01-09 | [An automatic merge that was saved late undid an admin's split](bugs/automatic-merge-after-a-split.md) |
| 2027-01-09 | [An empty path was the current directory](bugs/unset-variable-selects-the-current-directory.md) |
| 2027-01-09 | [An error discarded the divergence that preceded it](bugs/error-after-a-divergence.md) |
| 2027-01-09 | [An event's name in a daemon description had to be in lower case](bugs/event-name-letter-case.md) |
| 2027-01-09 | [An inconclusive rerun in flight during a restore made the gate fail for ever](bugs/rerun-of-a-lost-chunk.md) |
| 2027-01-09 | [An unreadable cache file failed every task](bugs/unreadable-cache-file.md) |
| 2027-01-09 | [An upgrade between two rebuilds of the faulty code passed for a fix](bugs/upgrade-between-rebuilds.md) (superseded) |
| 2027-01-09 | [An upgrade into a build without vote lines accused the correct one](bugs/upgrade-into-a-silent-build.md) |
| 2027-01-09 | [An upgrade lost the new release's initial files](bugs/initial-files-after-an-upgrade.md) |
| 2027-01-09 | [Another bug could make a fixed finding `inconclusive`](bugs/unrelated-hits-in-a-recheck.md) |
| 2027-01-09 | [Another report erased an `inconclusive` rerun](bugs/doubts-beside-other-reports.md) (superseded) |
| 2027-01-09 | [Any changed vote proved a fix](bugs/test-of-a-fix.md) (superseded) |
| 2027-01-09 | [Any report gave a limited reader every build](bugs/builds-through-any-report.md) |
| 2027-01-09 | [Backups and restores were not verified](bugs/unverified-backups.md) |
| 2027-01-09 | [Builds that all halted after a fault did not block](bugs/shared-halt-after-a-fault.md) (partly superseded) |
| 2027-01-09 | [Campaigns end long after their duration](bugs/campaigns-that-end-late.md) |
| 2027-01-09 | [Chance decided which packed daemon a release replaced](bugs/similarity-of-packs.md) |
| 2027-01-09 | [Client names and `release_of` decided `fixed`](bugs/successors-by-content.md) (superseded) |
| 2027-01-09 | [Commands on an existing cluster directory](bugs/cluster-directory-commands.md) |
| 2027-01-09 | [Concurrent analyses lost a cause, or depended on their order](bugs/concurrent-occurrences.md) |
| 2027-01-09 | [Confirmations and audits waited for a worker that could not run them](bugs/tasks-that-waited-for-an-unable-worker.md) |
| 2027-01-09 | [Correct Tendermint builds were blamed for a stall](bugs/stall-in-a-late-round.md) |
| 2027-01-09 | [Correct builds were inconclusive for a stall that only a bug had avoided](bugs/stall-that-a-bug-avoided.md) |
| 2027-01-09 | [Counts by status could be stale](bugs/stale-status-counts.md) |
| 2027-01-09 | [Damage to the cache reached a running worker](bugs/mapped-machine-code.md) |
| 2027-01-09 | [Duplicates stayed unmerged after a failover](bugs/merges-after-a-failover.md) |
| 2027-01-09 | [Each release that kept a waived bug took far longer to settle](bugs/releases-that-keep-a-waived-bug.md) |
| 2027-01-09 | [Evidence that a task had, and the log never got](bugs/evidence-lost-on-the-way.md) |
| 2027-01-09 | [Evidence that was dropped because something else blocked](bugs/evidence-behind-a-hit.md) |
| 2027-01-09 | [Explanations marked correct outputs as faulty](bugs/wrong-marks-in-explanations.md) |
| 2027-01-09 | [Explanations omitted or misdated evidence](bugs/incomplete-explanations.md) |
| 2027-01-09 | [Exported findings were readable by every local user](bugs/world-readable-bundles.md) |
| 2027-01-09 | [Faults of the corrected system calls and vote ids](bugs/faults-of-the-corrected-calls.md) |
| 2027-01-09 | [Findings of release 0.1.0 lost their description](bugs/first-release-summaries-cut.md) |
| 2027-01-09 | [Hits of another bug made a timing test conclusive](bugs/hits-of-another-bug-as-a-fix.md) (superseded) |
| 2027-01-09 | [Holes in a daemon's files took memory](bugs/sparse-files-in-memory.md) |
| 2027-01-09 | [Invalid headers got no error object](bugs/invalid-http-headers.md) |
| 2027-01-09 | [Keepalive that was set before `connect` never sent a probe](bugs/keepalive-before-connect.md) |
| 2027-01-09 | [Later builds did not rerun every counted occurrence of a report](bugs/counted-occurrences-not-rerun.md) |
| 2027-01-09 | [Limits of the host that could decide a result](bugs/results-that-depend-on-the-host.md) (partly superseded) |
| 2027-01-09 | [Listing reports was quadratic](bugs/report-links-in-linear-time.md) |
| 2027-01-09 | [Logged votes were compared by 8 characters](bugs/logged-vote-prefixes.md) |
| 2027-01-09 | [Many build sets made `gate FILE` unavailable, and delayed every verdict](bugs/long-campaign-lists.md) |
| 2027-01-09 | [Memory without a bound in executors, coordinators and `campaign start`](bugs/memory-of-executors-and-coordinators.md) |
| 2027-01-09 | [Minimization turned one trap into another](bugs/minimization-changed-a-reports-cause.md) |
| 2027-01-09 | [No alert fired when a closed campaign had no workers](bugs/no-workers-alert.md) |
| 2027-01-09 | [Nodes restarted into another client](bugs/restarts-into-other-clients.md) |
| 2027-01-09 | [One bad disk or slow link kept a healthy node out](bugs/catch-up-beside-a-bad-disk.md) |
| 2027-01-09 | [One bad scenario skipped the valid ones in its rerun](bugs/failing-scenario-in-a-rerun.md) |
| 2027-01-09 | [One build's failure excused the halt of the other](bugs/halt-beside-a-failure.md) |
| 2027-01-09 | [One build's halt after a restart named every build](bugs/missing-recovery-of-one-build.md) |
| 2027-01-09 | [One doubt on an earlier report hid the others](bugs/doubts-on-each-successor.md) (superseded) |
| 2027-01-09 | [One long pause accused every correct client](bugs/long-pause.md) |
| 2027-01-09 | [One report's test of a fix stood for another bug's](bugs/one-test-of-a-fix-for-two-reports.md) (superseded) |
| 2027-01-09 | [One waiver covered another backtrace, or another assertion](bugs/waivers-of-other-backtraces.md) |
| 2027-01-09 | [Other clock settings passed for a fix](bugs/clock-settings-as-a-fix.md) (superseded) |
| 2027-01-09 | [Other random numbers passed for a fix](bugs/random-numbers-as-a-fix.md) (superseded) |
| 2027-01-09 | [Other work used up a campaign's duration](bugs/duration-used-by-other-work.md) |
| 2027-01-09 | [Overlapping merges gave inconsistent replies](bugs/overlapping-merges.md) |
| 2027-01-09 | [Rechecks and reruns arrived faster than a campaign could run them](bugs/check-backlog.md) |
| 2027-01-09 | [Rechecks and triage starved the search and the reruns](bugs/fleet-shares.md) |
| 2027-01-09 | [Reruns ignored the `upgrades` of a campaign that was started over HTTP](bugs/upgrades-over-http.md) |
| 2027-01-09 | [Reruns mishandled scenarios with several upgrades](bugs/scenarios-with-several-upgrades.md) |
| 2027-01-09 | [Slow builds could be blamed for a stall by chance](bugs/stall-blame-by-chance.md) |
| 2027-01-09 | [Storage faults refused more than they had to](bugs/reads-during-storage-outages.md) |
| 2027-01-09 | [Storage tests failed under load](bugs/page-order.md) |
| 2027-01-09 | [Stored rechecks and reruns rested on a weaker test](bugs/outdated-checks.md) |
| 2027-01-09 | [System calls that accused correct daemons](bugs/native-calls-unlike-linux.md) |
| 2027-01-09 | [The HTTP API accepted campaigns and scenarios that cannot run](bugs/requests-that-cannot-run.md) |
| 2027-01-09 | [The NATS example compared a part of each payload](bugs/nats-partial-payload.md) |
| 2027-01-09 | [The Raft monitor accused the follower of a leader that had lost entries](bugs/raft-follower-accused.md) |
| 2027-01-09 | [The daemon search ran no upgrade](bugs/daemon-search-without-upgrades.md) |
| 2027-01-09 | [The divergence of a large scenario became a task failure](bugs/large-results.md) |
| 2027-01-09 | [The etcd description skipped a revision without keys](bugs/etcd-revision-without-keys.md) |
| 2027-01-09 | [The fix of a frequent bug passed for that of a rare one in daemons, in Raft, and after a crash](bugs/restart-on-faulty-files.md) |
| 2027-01-09 | [The fix of a frequent trap passed for that of a rare one](bugs/another-bug-proved-a-reports-fix.md) (superseded) |
| 2027-01-09 | [The harness's own work counted as a daemon's busy loop](bugs/mapping-comparison-as-busy-loop.md) |
| 2027-01-09 | [The history check failed on an empty rerun](bugs/empty-rerun-in-the-fake-engine.md) |
| 2027-01-09 | [The history check missed wrong verdicts, and charged a wrong failover](bugs/history-checks-that-could-not-fail.md) |
| 2027-01-09 | [The hits of a repeated result were rerun twice](bugs/hits-of-a-repeated-result.md) |
| 2027-01-09 | [The keys of a daemon's list had to be in lower case](bugs/list-key-letter-case.md) |
| 2027-01-09 | [The layout of `isolation` changed without a migration: no bug](bugs/isolation-layout.md) |
| 2027-01-09 | [The mapping of a command outlived its process](bugs/mapping-of-an-exited-command.md) |
| 2027-01-09 | [The minimums in `[gate]` counted repeated units, pruned results and transactions](bugs/minimums-counted-too-much.md) |
| 2027-01-09 | [The monitor accused the receiver of a harmless certificate](bugs/certificate-without-redundant-fields.md) |
| 2027-01-09 | [The monitor judged later heights by the initial weights](bugs/monitor-unknown-weights.md) |
| 2027-01-09 | [The release after the true fix of two disagreeing daemons is not `clean`](bugs/release-after-the-fix-of-a-tie.md) (superseded) |
| 2027-01-09 | [The remaining known differences from Linux](bugs/private-mappings-and-local-closes.md) |
| 2027-01-09 | [The rerun of a hit did not finish the upgrades of its later variants](bugs/upgrade-variants-without-shadows.md) |
| 2027-01-09 | [The scrub read cached pages](bugs/scrub-read-the-cache.md) |
| 2027-01-09 | [The simulated stream repeated bytes](bugs/repeated-stream-bytes.md) |
| 2027-01-09 | [The test of a third-party plug-in failed by chance](bugs/plug-in-test-by-chance.md) |
| 2027-01-09 | [The test of feedback passed by chance](bugs/feedback-test-by-chance.md) |
| 2027-01-09 | [The test of the checkpoint's version could not fail](bugs/checkpoint-version-check.md) |
| 2027-01-09 | [The true fix of a Tendermint script was inconclusive](bugs/fix-of-a-script-of-one-seed.md) (superseded) |
| 2027-01-09 | [The true fix of a bug of one block was inconclusive](bugs/fix-of-one-exact-block.md) (superseded) |
| 2027-01-09 | [The true fix of a change that was tested beside its unpatched release never got `clean`](bugs/fix-beside-the-unpatched-release.md) |
| 2027-01-09 | [The true fix of a second leader was inconclusive](bugs/fix-of-a-second-leader.md) (superseded) |
| 2027-01-09 | [The upgrade from a skipped release passed for a fix](bugs/upgrade-that-skips-a-release.md) |
| 2027-01-09 | [The user's Cargo configuration changed the Rust builds](bugs/cargo-parent-configuration.md) |
| 2027-01-09 | [Timing variants passed because the new daemon never met the fault](bugs/variants-without-the-fault.md) |
| 2027-01-09 | [Two coordinators disagreed on a settled campaign](bugs/order-of-concurrent-records.md) (partly superseded) |
| 2027-01-09 | [Two documented procedures left the cluster unavailable](bugs/recovery-procedures.md) |
| 2027-01-09 | [Two listeners, a UDP source address and `/dev/stderr` accused correct daemons](bugs/native-addresses-and-stream-paths.md) |
| 2027-01-09 | [Two results in one log round lost a blocking report](bugs/concurrent-reports-of-one-symptom.md) |
| 2027-01-09 | [Two shared mappings of one file differed](bugs/overlapping-shared-mappings.md) |
| 2027-01-09 | [Two slow transfers held back a worker's heartbeat](bugs/heartbeat-behind-transfers.md) |
| 2027-01-09 | [Unmodified CometBFT got a blocking report after a buggy release](bugs/panic-at-a-byzantine-quorum.md) |
| 2027-01-09 | [Verdicts took over a second just after a stall](bugs/slow-recovery-from-a-stall.md) |
| 2027-01-09 | [Violations after 8 million steps passed unseen](bugs/truncated-runs.md) |
| 2027-01-09 | [What shadows showed, and nobody read](bugs/evidence-of-shadows.md) |
| 2027-01-09 | [`WASMTIME_BACKTRACE_DETAILS` stopped every replay](bugs/wasmtime-backtrace-variable.md) |
| 2027-01-09 | [`blocking_reports` was applied when a report was written](bugs/blocking-reports-at-read-time.md) |
| 2027-01-09 | [`clean` after 32 of 1,000 scenarios](bugs/clean-below-the-scenario-limit.md) |
| 2027-01-09 | [`clean` after two lost disks](bugs/clean-after-two-lost-disks.md) |
| 2027-01-09 | [`clients build --patch` ignored hunks](bugs/ignored-patch-hunks.md) |
| 2027-01-09 | [`clients build` overwrote an edited campaign file](bugs/edited-campaign-overwritten.md) |
| 2027-01-09 | [`clients build` returned a corrupt cache entry](bugs/corrupt-build-cache-entry.md) |
| 2027-01-09 | [`clients check --builds` ignored the campaign's settings](bugs/candidate-without-settings.md) |
| 2027-01-09 | [`clients check` dropped a reference build named `candidate`](bugs/reference-named-candidate.md) |
| 2027-01-09 | [`clients pack` stored the distribution's library](bugs/packed-wrong-library.md) |
| 2027-01-09 | [`query` rounded JSON numbers](bugs/rounded-json-numbers.md) |
| 2027-01-09 | [`round-total-4096` was `clean`: a miss, and no dropped observation](bugs/missed-round-total.md) |
| 2027-01-10 | ["No majority in 2 s" in tests of restores](bugs/collections-stalled-test-clusters.md) |
| 2027-01-10 | [A bug that stayed behind a new condition read `fixed`](bugs/partial-fix-behind-a-new-condition.md) |
| 2027-01-10 | [A busy loop and the depth of a recursion depended on the host](bugs/limits-of-the-host.md) |
| 2027-01-10 | [A condition that only a shadow reached held a true fix](bugs/condition-that-only-a-shadow-reached.md) |
| 2027-01-10 | [A daemon that contradicted itself was blamed on every build](bugs/contradiction-blamed-on-every-build.md) |
| 2027-01-10 | [A daemon that stopped answering its query got no report](bugs/unanswered-heights.md) |
| 2027-01-10 | [A fix for round 0 alone passed](bugs/partial-fix-for-round-0.md) |
| 2027-01-10 | [A fixture for stalls could also fork](bugs/stalling-fixture-could-fork.md) |
| 2027-01-10 | [A fleet waited for seven rechecks, and compiled only afterward](bugs/idle-start-of-a-campaign.md) |
| 2027-01-10 | [A history test went on without its precondition](bugs/history-test-without-its-precondition.md) |
| 2027-01-10 | [A late copy of a start cost a campaign its turn](bugs/late-copy-of-a-start.md) |
| 2027-01-10 | [A later fault decided the blame for a deviation](bugs/blame-for-a-later-fault.md) |
| 2027-01-10 | [A long campaign collapsed, because applying a unit grew with its part number](bugs/part-number-masks.md) |
| 2027-01-10 | [A partial fix for a power of two passed](bugs/partial-fix-for-a-power-of-two.md) |
| 2027-01-10 | [A real fork without faults was blamed on the description](bugs/real-fork-blamed-on-the-description.md) |
| 2027-01-10 | [A rejected background request ended its node](bugs/failed-background-requests.md) |
| 2027-01-10 | [A report lost its simulator version in the test of its fix](bugs/simulator-version-of-a-report.md) |
| 2027-01-10 | [A report was minimized into a lag of the protocol](bugs/report-minimized-into-a-lag-of-the-protocol.md) |
| 2027-01-10 | [A result was dropped if a restore had lost its set of builds](bugs/result-of-a-lost-build-set.md) |
| 2027-01-10 | [A reversal that only broke its build held a true fix](bugs/broken-reversal-beside-a-second-culprit.md) |
| 2027-01-10 | [A run with over 32 MiB of inputs had no recording](bugs/recordings-over-32-mib.md) |
| 2027-01-10 | [A slow start-up removed every fault](bugs/faults-lost-to-start-up.md) |
| 2027-01-10 | [A stored report of a long crash dump no longer replayed](bugs/long-dump-of-a-stored-report.md) |
| 2027-01-10 | [A vote that preceded its quorum by any time got no report](bugs/votes-before-their-quorum.md) |
| 2027-01-10 | [A vote that was only logged counted as an equivocation](bugs/vote-that-was-only-logged.md) |
| 2027-01-10 | [All nodes of a daemon started in the same nanosecond](bugs/equal-clocks-at-the-start.md) |
| 2027-01-10 | [An endless loop got no scenario, or `clean`](bugs/endless-loops.md) |
| 2027-01-10 | [An unchanged minority held the fix of a bug that the majority shared](bugs/unchanged-minority-held-a-true-fix.md) |
| 2027-01-10 | [Another build's bug held a true fix](bugs/another-bug-held-a-true-fix.md) |
| 2027-01-10 | [Closures and fixes that gave a wrong `clean`](bugs/closures-that-gave-a-wrong-clean.md) |
| 2027-01-10 | [Concurrent campaigns starved the downloads of builds](bugs/source-polls-starved-downloads.md) |
| 2027-01-10 | [Correct NATS releases could be blocked for a stall at their start](bugs/stalls-at-the-start-of-nats.md) |
| 2027-01-10 | [Descriptions of bugs reached CI logs and other teams](bugs/details-in-logs-and-for-other-teams.md) |
| 2027-01-10 | [Errors that depend on the host were forgotten](bugs/host-errors.md) |
| 2027-01-10 | [Every verdict waited for minimizations that had the smallest share](bugs/minimizations-in-a-small-share.md) |
| 2027-01-10 | [Explanations that marked the wrong step](bugs/explanations-of-the-wrong-step.md) |
| 2027-01-10 | [Five more ways to a wrong `clean` or `fixed`](bugs/wrong-answers-that-remain.md) |
| 2027-01-10 | [Kept bugs that passed the new test of a fix](bugs/kept-bugs-that-passed-the-new-test.md) |
| 2027-01-10 | [Old copies of all directories gave a stale `clean`](bugs/old-copies-of-all-directories.md) |
| 2027-01-10 | [Requests waited for minutes inside one client](bugs/lock-convoy-in-the-client.md) |
| 2027-01-10 | [Restarted ZooKeeper nodes exited after the default crash](bugs/zookeeper-exit-after-a-crash.md) |
| 2027-01-10 | [Slow workers got every task quarantined](bugs/slow-workers-quarantined-tasks.md) |
| 2027-01-10 | [The fix of a bug behind a slow step was never accepted](bugs/fix-behind-a-slow-step.md) |
| 2027-01-10 | [The fleet benchmark crashed, and hid the cost of age](bugs/fleet-benchmark-hid-the-age.md) |
| 2027-01-10 | [The history check took an inherited fix for a stale `clean`](bugs/checker-lacked-inherited-fixes.md) |
| 2027-01-10 | [The history check waited for a pruned build](bugs/history-check-waited-for-a-pruned-build.md) |
| 2027-01-10 | [The marker hid lost writes, and missing keys invented them](bugs/marker-hid-lost-writes.md) |
| 2027-01-10 | [The regression set dropped hits that no experiment had explained](bugs/dropped-untested-hits.md) |
| 2027-01-10 | [The search around earlier items took 23% of a campaign](bugs/share-of-earlier-items.md) |
| 2027-01-10 | [The simulator's gaps were reported as failures of clients](bugs/simulator-gaps.md) |
| 2027-01-10 | [The subjects of waivers hashed English messages](bugs/waiver-subjects-hashed-text.md) |
| 2027-01-10 | [The sync of a range made the whole file durable](bugs/range-syncs.md) |
| 2027-01-10 | [The timer slack of NATS erased its jitter](bugs/timer-slack-erased-jitter.md) |
| 2027-01-10 | [The true fix of an invalid block was inconclusive](bugs/ethereum-fix-was-inconclusive.md) |
| 2027-01-10 | [The waiver of a failure covered another bug in the same code](bugs/waiver-of-a-failure-covered-another.md) |
| 2027-01-10 | [Three kinds of lost write passed](bugs/lost-writes-without-a-marker.md) |
| 2027-01-10 | [Two gaps around the index of active work](bugs/gaps-in-the-activity-index.md) |
