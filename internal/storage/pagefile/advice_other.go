//go:build !linux

package pagefile

import "mirova.example/viewsync/internal/storage"

func disableReadahead(storage.File) {}

func evictRange(storage.File, int64, int64) {}
