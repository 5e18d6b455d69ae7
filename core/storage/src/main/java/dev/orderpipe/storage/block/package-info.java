/** The internals that the request index, the decision store and the fill store share. */
package dev.orderpipe.storage.block;
