# testrecheck-1: a leave before the first join keeps the failed start

**Found by** the review of the last record check.

**Symptoms.** A host's first start failed while the coordinators were down, and it then left with `--leave`. When it joined later in the same boot, the epochs since the leave became partial. A packaged shutdown ends the boot, and so is not affected.

**Cause.** `Leave` returns for a host without a credential before it deletes `start.yaml`.

**Fix.** Deleting the file first is not enough. If no request was stored either, that file is the only record of the host's earlier traffic, and answers would be complete without it. It is deleted only once the leave has retired a request.

**Test.** `TestLeaveBeforeTheFirstJoinForgetsOnlyAStartThatItReports`.
