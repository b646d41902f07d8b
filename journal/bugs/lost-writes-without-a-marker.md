# Three kinds of lost write passed

Date: 2027-01-10

| Case | Cause | Change |
|---|---|---|
| Another request on the key failed, got no reply, or was concurrent | It excused the write, since it can take effect at any time. | The node reads those requests back too. Whichever took effect last must show, so the write is lost if none does. |
| The cluster accepts no marker | A correct cluster without a leader reads alike. | The write is lost if every node lacks it after the time at which a cluster without a leader gets a blocking stall. Either defect blocks, so no correct cluster is added. |
| The scenario uses every key | The marker overwrote the last key. | The nodes read first, and the marker takes a key whose write all of them have. |

## Options that were rejected

| Option | Why not |
|---|---|
| A new height as the marker | A height is observed later than it is applied, so it can precede the write in the log. etcd and raftkv have no heights without writes. |
| A key beyond the variable's `count` for the marker | A `choices` variable has none, and a daemon can need its keys to exist. |
| Report a write that only some nodes lack without a marker | That is a lag, which the oracle of stalls judges. |

The first version reread the marker's own victim, and the test of a request during the check then no longer reached its race. The checks are now derived
after the marker, and the judgement counts only the requests that started before the read.

## Correct builds

The search ran 423 times on etcd 3.7.0 at 5d5ad08c, with no lost write. Of those runs, 154 read a write back, and 64 of them one that had alternatives. None found a write
missing without a marker, so only the tests have reached that wait.

## What remains

A request without a `check`, such as a failed delete of a range, can explain a missing write. So can one with several keys, whose check may read another key.

## Tests

`tests/daemons/test_lost_writes.py`. Four of its cases are correct clusters without a leader, which must get no report.
