# X1: the JavaScript verifier accepted any receipt

**Found by** an independent test of the clients.

**How it showed.** Run through a symbolic link, it printed nothing and exited with 0.

**Cause.** It compared `process.argv[1]` with its resolved path to learn whether it was the main module.

**Fix.** It resolves both paths. Its size limit now counts bytes, not UTF-16 units.

**Rejected.** `import.meta.main` needs Node.js 22. A separate command file would make the documented command exit with 0 again.

**Tests.** `TestNodeExample`.

**Independent check.** The change was read and its reproduction rerun, with no find. The changed test is stricter.
