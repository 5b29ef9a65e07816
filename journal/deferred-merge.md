# What a merge of the configuration does during a match

[The replay of an archived log](restore-by-replay.md) has replaced this design.

**Problem.** An origin can return in `live` with a revision that a restore has lost. Applying it all [made requests late](bugs/live-merge-breaks-deadlines.md).
Applying a safe subset once [stopped a moved radio](bugs/live-merge-stops-moved-radio.md), [ignored an added origin](bugs/live-merge-ignores-added-origin.md),
[revived a replaced cap](bugs/live-merge-revives-replaced-cap.md), and [left settings for a later restore to apply](bugs/restore-applies-omitted-setting.md).

**Invariants.**

1. Keys, cells and origins are never lost. The other settings are those of an operator's last write, as a whole.
2. During a match, a merge stops no serving process, and changes no number that admission uses.
3. The final settings do not depend on the phase in which the origins return, or on their order.

**Design.** During a match, the merge takes keys, cells, the returning origin's own move or addition, and the radios unless a cell would lose a running one.
The result keeps the rank of the backup's settings, so each origin stores and reports what is missing. Once the cluster is idle and all returned origins answer,
the replicas run the ordinary merge, last settings first. No replicated state or Raft command is new.

The two halves of invariant 2 conflict if [a radio can be running a revision that no returned origin has](bugs/outdated-origin-stops-moved-radio.md). A higher rate then applies at once.

After the confirmation, a replica adopts a revision from its survey of the origins only if that is safe. Any other goes through the commit that pauses admission.

| Rejected option | Reason |
| --- | --- |
| No new revision until the match ends | The returning origin would send under its lost cap, and a retirement of keys would wait |
| Taking higher rates at once | No single origin shows that its rate is the last one |
| A revision for each setting | [Five regressions](bugs/setting-merge-reverts-settings.md) |
| Merging while a returned origin is down again | An outdated origin's addresses would stop servers that the other has moved |

**Runs.** On real processes, 12 phones overloaded a restored cluster with one outdated origin. Another origin returned in `live` with a tenth of the cap and the changes below.
Each case ran once. No request was late or wrong, and the cap took effect after `phase closed`.

- A moved radio and an added cell.
- The addition of the returning origin.
- An added radio, and the move of the returning origin.
