# A run with over 32 MiB of inputs had no recording

Date: 2027-01-10

**Symptom.** Its finding replayed only with the same version of the plug-in.

**Cause.** A recording travelled inside one work result and one log record. Forged messages can fill the 4 GiB of a run.

| Option | Outcome |
|---|---|
| Raise the limits again | That was the earlier fix, from 4 to 32 MiB. A result is JSON in a coordinator's memory, and no such limit reaches 4 GiB. |
| Split the recording over many log records | Each result, payload and reply that has a reproduction would need paging. Not built. |
| **A reference in the record, and parts that are stored as builds are (chosen)** | Storage nodes already verify, replicate and repair any blob. The records and their readers do not change. |

A worker finds references by searching the MessagePack encoding of a result or payload, so new kinds of task need no code for them.
It uploads the parts before the result, so a saved finding has them on two storage nodes. A backup searches the log in the same way.

**Cost.** A worker encodes each result once more. Parts are not compressed outside bundles. A storage node does not know which parts the log
names, so it logs no error if all three copies of one are lost; the task or export that needs it fails, and a backup lists it in `lost_builds`.

**Tests.** `test_inputs_beyond_32_mib_are_recorded` in `tests/formats/test_recorded_inputs.py`, and `tests/cluster/test_large_recordings.py`.
