/** The internals that the request index and the decision store share. */
package dev.orderpipe.storage.block;
