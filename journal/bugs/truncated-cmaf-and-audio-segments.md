# Truncated CMAF, MP3, AC-3 and AAC segments replaced a complete HLS video

State: fixed

An independent model tester (media) cut a CMAF segment after its first chunk, MP3 and AC-3 segments within a frame, and an AAC segment after a frame. The same
tester saw a complete AAC segment refused for its APE tag.

**Cause.** Only MPEG-TS was compared with `EXTINF`, and only AAC frames were read.

**Fix.** The frames of MP3, AC-3 and E-AC-3 must be whole too, a segment of zeros is an error, and APE tags are skipped. Packed audio and CMAF are compared with
`EXTINF`. A short CMAF segment is complete if the next one continues its sequence numbers.

**Cost.** A cut between frames or chunks within a segment's last second still passes.

**Test.** `editor::media::integrity::truncated_cmaf_chunks_or_packed_audio_do_not_replace_an_hls_video`.
