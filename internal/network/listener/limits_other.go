//go:build !unix

package listener

import "math"

func getOpenFileLimit() int { return math.MaxInt32 }
