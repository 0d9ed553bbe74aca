# A restore with a wrong network file made the home refuse the right one

Found by a model-run test of moving and restoring homes. A restored database also kept mode 644.

**Cause.** The file was installed before the database's network was compared, and only a new database got its mode.

**Fix.** The database decides the network, and every opening makes it owner-only. The script passes.

**Test.** `restored_database_becomes_owner_only_and_decides_the_network`.
