package config

import (
	"math"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestHistorySettingsRefuseUnsafeValues(t *testing.T) {
	for _, keepGiB := range []float64{0, -1, 0.1, math.NaN(), math.Inf(1)} {
		require.ErrorContains(t, (&HistorySettings{KeepGiB: &keepGiB}).complete(""), "history.keep_gib")
	}
	for endpoint, isValid := range map[string]bool{
		"https://s3.example": true, "https://s3.example:9000/": true, "http://127.0.0.1:9000": true, "http://[::1]:9000": true,
		"": false, "s3.example": false, "http://s3.example": false, "https://s3.example/bucket": false, "https://user:secret@s3.example": false,
	} {
		settings := HistorySettings{S3: &S3Settings{Endpoint: endpoint, Bucket: "history", AccessKeyID: "id", SecretKeyFile: "s3.secret"}}
		if err := settings.complete(""); (err == nil) != isValid {
			t.Errorf("endpoint %q has error %v, expected validity %t", endpoint, err, isValid)
		}
	}
}
