package access

import (
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func FuzzDecodeLimits(f *testing.F) {
	for _, seed := range []string{"", "null", `{"max_amount":5,"accounts":["a"]}`, `{"accounts":[]}`, `{"daily_amount":1}`} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, encoded string) {
		limits, err := DecodeLimits(encoded)
		if err != nil {
			return
		}
		decoded, err := DecodeLimits(limits.Encode())
		require.NoError(t, err)
		require.DeepEqual(t, decoded, limits)
	})
}
