# Python's `get_file` replaced the link `/dev/stdout`

- **Found by** an independent model-run review, by reading.
- **Symptom.** As root, the machine would lose that link.
- **Cause.** Any link at the output path was replaced.
- **Fix.** A link that leads to a descriptor, a device or a pipe is refused. The chain is followed link by link, since a redirected descriptor resolves to a regular file.
- **Test.** `test_link_to_a_descriptor_or_pipe_is_kept`, with links in a temporary directory.
