# Queued imports read the whole body

An independent test of the SDKs queued 10,000 imports on a document of 8 MiB. A replicated write behind them landed 65 s after the
unlock. Each import read the content to learn the size of the user attributes, and each batch of the drain read it again to check
for damage, which used up the batch's slice.

The leader now remembers that size for the last document version, and a batch gets a budget in proportion to the document that it
has read. Such a turn can last some tens of milliseconds.

Test: `RewriteCostTest.readsLargeBodyRarelyWhileImportsDrain`.
