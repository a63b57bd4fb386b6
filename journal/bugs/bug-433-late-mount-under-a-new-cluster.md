# Bug 433: disks that were mounted over a new cluster were overwritten

**Found by** the tester of the operator's tools (a model), as a lead without a script.

**Symptom.** All nodes started on empty mount points and formed a new cluster. The real directories were then renamed
into place, and 600 views were created. The real cluster was not ready 90 s after its next start.

**Cause.** Nodes write `history`, and Ratis its log and snapshots, by path.

**Fix.** A coordinator closes its catalog within 0.5 s once its path names another directory, until it is restarted. No
node overwrites another cluster's `history` in such a directory. The same steps now leave the real cluster intact.

**Cost.** One `stat` for each disk at each write of the history. Loads into the new cluster before the mount stay below
the mount points.

**Test.** `ReplacedDirectoryTest`.
