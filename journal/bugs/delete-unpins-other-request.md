# The DELETE of one console URL unpinned another request's URL

State: fixed

An independent model tester (phones) sent two console requests for one version, deleted the first URL, and read the second every second. After the clip's replacement, the second answered 404, 30 s after its completion.

**Cause.** Both requests shared one pin, which any `DELETE` released. [Only the first 30 s](console-clips-exhaust-disk-reserve.md) were kept per request.

**Fix.** The pin records the serials of its requests, and lasts until the `DELETE` of each. Its timeout, the limits, a takedown and a full disk release it as before.
The tester's script passes on real processes.

**Cost.** One serial per request while the pin lasts.

**Test.** `url_stays_pinned_after_its_retention_although_another_one_has_been_deleted` failed without the fix.
