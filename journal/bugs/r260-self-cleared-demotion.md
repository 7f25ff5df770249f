# R260: a slow server cleared its own demotion

**Found by** a review of the [fix for slow connections](r5-slow-connections.md), and shown in a unit test. It was not run on real processes.

**How it showed.** A peer that answered just after each timeout kept its turn. It got 10 of 30 serial requests, each of which cost a timeout.

**Cause.** A late response ended the demotion if packet loss could explain its latency. The peer chooses that latency.

**Fix.** Loss explains a timeout only while the latest responses of more than f peers exceed the target latency. One of them is correct.

**Cost.** If at most f connections are lossy, their peers are asked last after a timeout. On a link that is slow for correct peers too, a faulty one can still end its demotion.

**Test.** `TestPeerThatAnswersJustAfterEachTimeoutStaysDemoted`.

**Independent check.** Rejoins of real processes at 2% loss took 4.7 to 6.8 s with the fix, and 5.6 to 6.9 s before it. [With late peers](r340-late-peers.md) the difference was within the spread. The faulty server was not run on real processes.
