# The first `push enable` of an imported device found no gateway

- **Found by** a model-run test of push, with a network file that was older than the gateway. A repetition worked.
- **Cause.** The call fetched the current directory. While the device had connections of its own, the core took theirs instead, which was the network file's until their first view.
- **Fix.** The call's directory counts until those connections have a view.
- **Cost.** None.
- **Test.** `directory_of_a_refresh_outlasts_connections_without_a_view`.
