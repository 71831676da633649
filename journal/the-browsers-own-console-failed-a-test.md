# The browser's own console failed a test

**Found by** a run of the whole suite on a busy machine. `TestLargeClusterInABrowser` failed, since a page had written "Slow network is detected" to the console.

**The cause** was the test's. Chromium logs the consoles of its own pages beside ours, and that line came from `chrome://resources`, whose font had loaded slowly.

**The fix.** `browsertest` passes over the lines whose source is `chrome://`. Every line from Tidemark's pages still fails the test. No test forces the browser's message.
