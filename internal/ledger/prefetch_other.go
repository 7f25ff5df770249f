//go:build !amd64 && !arm64

package ledger

import "unsafe"

func prefetch(unsafe.Pointer) {}
