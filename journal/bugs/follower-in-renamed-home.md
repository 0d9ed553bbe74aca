# A follower in a renamed home could not reach the owner

**Found by** a model's reading of the code. With two `listen` processes on a home that was then renamed, the follower took the owner
for stopped, and tried to delete the lock file every second.

**Cause.** Each request opened `owner.lock` by its former path to read the owner's address.

**Fix.** If that path is gone, the follower reads the file that it has open.

**Limit.** Deleting the lock file of a stopped owner and opening the stamp file still use the former path, and fail with an error.

**Test:** `follower_reaches_the_owner_of_a_renamed_home`.
