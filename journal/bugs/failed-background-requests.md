# A rejected background request ended its node

Date: 2027-01-10

Every `PUT` had the size limit of a build, 1 GiB, and the upload of a checkpoint caught only `UnavailableError`. Status 413 thus ended the
coordinator's task group, after about 70 large campaigns. The limit is now a property of the routes for builds, and the upload's timeout
grows with its size.

The cause was that a request has two kinds of error, and callers named one. An audit of every background task found four more, and each
ended its process in `tests/cluster/test_background_requests.py`:

| Request | Error |
|---|---|
| A starting coordinator's validation of its checkpoint | A rejection, or two full disks. It now reads the whole log instead. |
| A worker's poll | A rejection. It now logs `poll failed`, and tries the next coordinator. |
| A worker's poll | A reply that does not decode. Only the replies of storage nodes were converted to `UnavailableError`. |
| A worker's probe of a standby coordinator | A rejection |

The storage node's maintenance already caught both kinds. Catching `Exception` in each loop was rejected: after a defect in the reducer, a
coordinator must restart, not answer from a half-applied record.
