# A cut zstd body is taken for an empty one

**Found by** a model testing bad input from outside.

**How it showed** With its last byte missing, a `finish` lost its reward and a `DELETE` its `dry_run`, both with a 200. A second frame was dropped.

**Cause** The library's reader does not say whether the frame ended.

**Fix** A body that is within the limit is decoded again by the interface that does, and must be one whole frame.

**Cost** A zstd body is decoded twice.

**Test** `tests/cluster/test_stale_requests.py`, `test_a_zstd_body_that_is_not_one_whole_frame_is_refused`.
