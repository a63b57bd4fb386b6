# What deletes or truncates a coordinator's files

A pause before any step is safe for the reason in the last column. Ratis checks a request's term under the same lock as
the change, or orders it behind earlier appends, so a paused sender's request is refused once a later leader has been
accepted.

| Operation | What goes | Why it is safe |
|---|---|---|
| Ratis's append | The log from the first conflicting entry | The sender has confirmed the same history in this term, and its term is not below the restart floor. `HistoryGuard.checkAppend` protects the entries that were committed before the start, and Ratis the later ones. |
| Ratis's start | A torn last write | No intact entry follows its first unreadable one, or that is above `synced-index` and lacks a sector. Also, the log reaches the saved history. Nothing else writes the directory meanwhile. |
| Ratis's purge | Closed segments up to the previous snapshot | Both snapshots are synced first, on the same thread. |
| The purge after `requestRewrite` | Closed segments up to the new snapshot | That snapshot is decoded and synced first. |
| `SnapshotStore.writeSnapshot` | All but two snapshots, and temporary files | It deletes only indexes below the one that it has just synced, so never a newer one that was received during a pause. |
| Ratis's installation of a snapshot | The old snapshots, and the log up to the new one | The sender is checked as for an append. The digest matches, the file is synced, and its index exceeds the commit index. |
| `SnapshotStore.init` | Partly received snapshots | They were never acknowledged, and no message is served yet. |
| `MemberSupervisor.moveCorruptFiles` | The previous `catalog.corrupt` | The current files are only renamed. A peer had the catalog; if it loses that during a pause, they are still there. |
| `MemberSupervisor.checkMember` | A log with only elections | It had no catalog entry. One that arrived during a pause is lost as with an empty disk, which `RestartGuard` covers. |
| `MemberStateFile.restoreRatisFiles` | Ratis's term and members files | Ratis is not running, and `member-state` has every vote that was sent. |
| The constructor of `HistoryGuard` | `history`, if there is no `catalog` directory | It describes a log that is gone. |
| `HistoryGuard.saveHistory` | The previous `history` | The replacement is atomic, under a lock, and never by an older history. |
| `RestartGuard.markPresent` | A declaration | That only makes the next start stricter. |

`ForeignFiles.releaseFiles` deletes on workers, on an operator's request. It reads the catalog after the inventory, so
each id that it names belongs to another history, and can never become one of this catalog's during a pause.

The order of `coordinators` in a configuration file does not matter: the members are compared as sets, and `Services`
sorts them before it derives identifiers. `HistoryGuardTest.memberListsInDifferentOrdersFormOneGroup` checks the first.
