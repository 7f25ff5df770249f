//go:build !amd64 && !arm64

package ledger

func prefetch([]uintptr) {}
