package payment

import (
	"reflect"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

// Recorded returns hold their digest for ever, so a new field may change it only where that field is set.
func TestDigestOfAReturnIsStableAndCoversEveryField(t *testing.T) {
	var request Return
	require.Equal(t, request.GetDigest(), "ededab57ab37ef8b0c5c55bb3d05b388")
	fieldsByDigest := map[string]string{request.GetDigest(): "no field"}
	for _, parent := range []reflect.Value{reflect.ValueOf(&request).Elem(), reflect.ValueOf(&request.Original).Elem()} {
		for field, value := range parent.Fields() {
			switch value.Kind() {
			case reflect.Struct:
				continue
			case reflect.String:
				value.SetString("x")
			case reflect.Bool:
				value.SetBool(true)
			default:
				value.Set(reflect.ValueOf(1).Convert(value.Type()))
			}
			if other, exists := fieldsByDigest[request.GetDigest()]; exists {
				t.Errorf("setting %s gives the digest of setting %s", field.Name, other)
			}
			fieldsByDigest[request.GetDigest()] = field.Name
			value.SetZero()
		}
	}
}
