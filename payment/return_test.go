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

// M3934: a pacs.004 cannot state the surrounding spaces of an identifier.
func TestSelectorMatchesAPaddedIdentifierWithoutItsSpaces(t *testing.T) {
	settled := &SettledPayment{Sequence: 5, Day: 1, Transfer: Transfer{ID: "p", TransactionID: "T1  ", InstructionID: " I1", EndToEndID: "E 1  "}}
	for selector, expected := range map[Selector]bool{
		{TransactionID: "T1", InstructionID: "I1", EndToEndID: "E 1"}:      true,
		{TransactionID: "T1  ", InstructionID: " I1", EndToEndID: "E 1  "}: true,
		{TransactionID: "T"}:  false,
		{InstructionID: "I2"}: false,
		{EndToEndID: "E1"}:    false,
	} {
		selector.Sequence = settled.Sequence
		if actual := selector.Matches(settled); actual != expected {
			t.Errorf("Matches of %+v is %v, expected %v", selector, actual, expected)
		}
	}
}
