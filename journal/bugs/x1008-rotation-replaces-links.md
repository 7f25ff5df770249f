# X1008: a rotation replaced symbolic links with plain key files

A rename replaces a link, not its target, so `keys rotate` wrote private keys outside their protected volume. Token files, `epochs.bin` and the access log's rotation had the same fault.
They now resolve the link first. A link without a target is an error, because writing below an unmounted volume would also leak.

A next key has no link to follow yet. It is written beside the current key's target, and `NAME.key.next` is a link to it, so every reader, also of v0.4.0, finds it.
Installing it copies the key and then removes link and target: renaming the target would leave a broken link after a crash. A crash can leave an unused key file, but only on the protected volume.

Single files inside the store or a gateway's index may not be links; their directories may. The one-time migrations of a gateway's indexes rename such a directory, and so its link.

Tests: `internal/config/links_test.go`, and a sweep that fails or kills each system call of the installation. The sweep found a missing sync of the volume in the first version.
