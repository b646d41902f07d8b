# Accounting for every second of an executor

Date: 2027-01-10

The metrics had a worker's CPU time and finished tasks, and the timeline the units by time of issue. Neither said why an executor was idle.

| Question | Choice | Rejected |
|---|---|---|
| Where is it kept? | In each worker's metrics | In the log: 1,000 workers would store more usage than results. |
| How is waiting counted? | Each step gives the executors to the activities in a fixed order, so the sum is the worker's capacity. | A timer for each part: a worker holds more parts than executors, so the sum would exceed 100%. |
| Compilation | The executor sends a frame at its start and end. Probed builds compile in the middle of a unit. | Subtracting it at the end of the job: a counter would fall. |
| No task, or a slow poll? | The reply says how long the coordinator held the poll without work. | The poll's duration: a long poll is slow by design. |
| A campaign's limit | The executors' time of computing | The CPU seconds of its builds. They include each executor's imports and earlier campaigns, and one run took 0.94 times that limit. |

Disk time is only the machine's iowait, and the latency of a storage node's `/v1/exchange`.
