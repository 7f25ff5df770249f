package require

import (
	"reflect"
	"testing"
)

// DeepEqual is Equal for values with slices or pointers.
func DeepEqual[T any](t testing.TB, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("value is %+v, expected %+v", actual, expected)
	}
}
