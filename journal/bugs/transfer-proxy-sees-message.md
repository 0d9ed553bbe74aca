# A transfer proxy can get a file's message, or store a part that it fetches

**Found by** a model's reading of the draw, and for readers by the audit's `separate_shard_proxies` among 30 relays. Such a proxy can match the phone's address with a tag or a part by time.

**Cause.** A phone had one transfer proxy per epoch, drawn without regard to the chat and to later parts.

**Fix.** [Each part takes a proxy without such a role](../transfer-proxies.md).

**Tests.** `transfer_proxy_is_no_store_of_the_message_of_a_file`, `transfer_proxy_is_no_validator_of_the_message_of_a_file` and `proxy_of_a_reader_stores_none_of_its_parts`
were expected failures. `proxy_of_the_last_shard_has_no_role_in_the_message_around_an_epoch_boundary` covers the fanouts.
