# A relative `ca_file` failed after `chdir`

- **Found by** an independent model-run test of the Python client.
- **Symptom.** `UnavailableError` on a healthy cluster. A `ca.pem` in the new directory would have been trusted.
- **Cause.** Each new connection opened the relative path.
- **Fix.** The path is made absolute. A new connection still follows a changed file, as a CA's rotation needs, and keeps the last certificates if it is gone.
- **Test.** `test_ca_file_survives_chdir_and_deletion`.
