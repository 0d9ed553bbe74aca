# A network that was not ready after its first start

Several model-run tests each saw one fresh network that was not ready after 150 s, and kept no logs. Their fixtures pick free
ports at random, and do not notice a relay that exits because another test has taken one. In private network namespaces, 720 of
720 fresh networks of five or nine relays were ready within 5 s, at `fc681ee` and a load average of about 55.
