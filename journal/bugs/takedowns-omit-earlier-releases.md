# `GET /v1/takedowns` omitted the takedowns of 0.3.0

State: fixed

A lead, confirmed by reading: the conversion of format version 3 gave every clip a taken-down version of 0.

**Fix.** Only a takedown leaves a known clip without a current version, so the conversion to format version 5 lists those clips with their last version.
Nothing shows the takedown of a clip that 0.3.0 has published again, and the manual says so.

**Tests.** The system tests `cluster_of_*_restarts_without_downloading_a_piece`.
