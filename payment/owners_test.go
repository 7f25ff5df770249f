package payment

import (
	"bytes"
	"testing"
)

func FuzzOwnerResponses(f *testing.F) {
	f.Add(EncodeOwners([]int32{NoMember, 3}))
	f.Add(EncodeHandovers([]KeyHandover{{Key: 1, RecipientKey: 2}}))
	f.Add(EncodeAccountDigests([]AccountDigest{{1}}))
	f.Add(EncodeBankCodeListing(&BankCodeListing{Revision: 1, FormerMembers: []FormerMember{{1, 2}}, Codes: []BankCodeOwner{{Member: 3}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		encoded := data
		if owners, err := DecodeOwners(data); err == nil {
			encoded = EncodeOwners(owners)
		}
		if handovers, err := DecodeHandovers(data); err == nil {
			encoded = EncodeHandovers(handovers)
		}
		if digests, err := DecodeAccountDigests(data); err == nil {
			encoded = EncodeAccountDigests(digests)
		}
		// A boolean decodes from any byte, so only the size of a listing is canonical.
		if listing, err := DecodeBankCodeListing(data); err == nil && len(EncodeBankCodeListing(listing)) != len(data) {
			t.Fatalf("%q was decoded as a listing of another size", data)
		}
		if !bytes.Equal(encoded, data) {
			t.Fatalf("%q was encoded again as %q", data, encoded)
		}
	})
}

func FuzzCreditorQuery(f *testing.F) {
	f.Add(AppendQueryCreditors(nil, []string{"a", "b"}))
	f.Add(EncodeCreditors([]Creditor{{Owner: NoMember}, {Owner: 3, RequiresMember: true}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if accountIDs, isValid := DecodeQueryCreditors(data); isValid && string(AppendQueryCreditors(nil, accountIDs)) != string(data) {
			t.Errorf("the query %q has the accounts %q", data, accountIDs)
		}
		if creditors, err := DecodeCreditors(data); err == nil && len(EncodeCreditors(creditors)) != len(data) {
			t.Errorf("the response %q has the creditors %v", data, creditors)
		}
	})
}
