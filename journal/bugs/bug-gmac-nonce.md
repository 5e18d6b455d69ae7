# A resumed node repeated GMAC nonces

Found by a review of the journal and the code (a model). A node that resumes twice from one memory snapshot signs different
packets with one nonce, from which an eavesdropper can forge further tags.

**Fix.** The tag is the HMAC of the GMAC, so no GMAC is visible, and a repeated nonce reveals nothing. A new key after a
resume was rejected, because the process cannot detect one, and its random generator repeats too. HMAC alone would
hash every byte.

**Cost.** One HMAC of 16 bytes per packet of 1,024 bytes or more.

**Test.** `GmacTagsTest.repeatedNoncePermitsNoForgery`.
