# scripts/release runs nFPM on this file, in the unpacked release archive.
name: viewsync
arch: ${GOARCH}
version: ${VERSION}
section: net
maintainer: viewsync maintainers <viewsync@mirova.example>
description: Byzantine fault tolerant ordering of payments
depends: [passwd]
recommends: [ca-certificates, tzdata]
mtime: "2000-01-01T00:00:00Z"
contents:
  - {src: viewsync, dst: /usr/bin/viewsync}
  - {src: deploy/viewsync.service, dst: /usr/lib/systemd/system/viewsync.service}
  - {src: deploy/viewsync.service, dst: /usr/lib/systemd/system/viewsync-gateway.service}
  - {src: deploy/viewsync-gateway.conf, dst: /usr/lib/systemd/system/viewsync-gateway.service.d/gateway.conf}
  - {src: deploy/modules-load.conf, dst: /usr/lib/modules-load.d/viewsync.conf}
  - {src: ../documentation, dst: /usr/share/doc/viewsync, type: tree}
scripts:
  postinstall: deploy/debian/postinst
  preremove: deploy/debian/prerm
