# Commands on an existing cluster directory

Date: 2027-01-09

**Found by** independent model testers of the operator's tools, of the interfaces and of the cluster.

| Symptom | Cause | Fix |
|---|---|---|
| `cluster init` replaced `ca.key`. | It tested only for `cluster.json`. | It refuses. `run` and `cluster up` create only the missing files, so that they resume after an interrupted start. |
| `gate --wait` and the dashboard never recovered from `cluster down` and `up`. | Each start chose new ports. | The ports change only if another program has taken one, or in a copy of the directory. Without that exception, a tester made a copy answer for the stopped original. |
| `cluster status` failed for a reader. | It always used `admin`, and asked the storage nodes. | It chooses the identity as other commands do, and a reader asks a coordinator. |
| `cluster revoke` missed a certificate whose file was moved away, or issued again. | Only `renew` kept a copy. | Each certificate is copied when it is issued. Those of earlier releases still need their file. |
| From another PID namespace, `cluster down` printed `stopped` and stopped nothing. | The kernel names the lock's owner as 0. | That is an error. |

**Tests.** `tests/cluster/test_launcher.py`.
