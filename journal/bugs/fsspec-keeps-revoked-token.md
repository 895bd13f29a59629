# fsspec kept a revoked token

- **Found by** an independent model-run test of the Python client.
- **Symptom.** After the documented replacement of a token file, each new `fsspec.open` got `UNAUTHORIZED`.
- **Cause.** The client read the file once, and fsspec caches an instance by its arguments.
- **Fix.** After a 401 the client reads the file again, and repeats the request if the token has changed. The client's variables are part of fsspec's cache key.
- **Test.** `test_replaced_token_file_is_read_again` and `test_cached_instance_follows_the_variables`.
