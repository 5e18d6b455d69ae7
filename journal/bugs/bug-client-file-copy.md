# Copying an unchanged client file logged its session out

**Found by:** A review of the journal and the code (a model).

**Symptom:** A reload that met the file while `cp` had truncated it revoked the client.

**Cause:** One failed read counted as a revocation.

**Fix:** A file that was valid is read again for up to 0.2 s before it counts as malformed or deleted. Reloads run every
0.1 s instead of 0.25 s, so a revocation still takes at most half a second. A copy that stalls for longer still ends the
session, so copy slow files under another name and rename them.

**Not chosen:** A longer wait would break that half second.

**Cost:** The first request after a revocation waits 0.2 s for its refusal.

**Test:** `ClientRegistryTest.keepsAClientWhoseFileIsCopiedOverItself`.
