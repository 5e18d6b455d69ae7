# The scope ID of an IPv6 host was dropped

**Found by** a review of the journal and the code (a model).

**Cause.** The `ip` key, slot tables and the feed's redirects hold 16 bytes per address. A link-local one is unusable without its interface.

**Fix.** `Host` rejects it, and names the alternatives. Carrying the scope ID would not help, because it names an interface of one machine.

**Cost.** A cluster on link-local addresses needs other ones.

**Test.** `ClusterDirectoryTest`.
