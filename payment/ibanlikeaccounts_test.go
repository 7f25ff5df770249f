package payment

import (
	"bytes"
	"testing"
)

func FuzzIBANLikeAccounts(f *testing.F) {
	f.Add(AppendQueryIBANLikeAccounts(nil, "DE37040044"))
	f.Add(EncodeIBANLikeAccounts([]AccountDigest{NewAccountDigest("DE89370400440532013000-FEE")}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if bankCode, isValid := DecodeQueryIBANLikeAccounts(data); isValid && !bytes.Equal(AppendQueryIBANLikeAccounts(nil, bankCode), data) {
			t.Errorf("query %x does not encode to itself", data)
		}
		if digests, err := DecodeIBANLikeAccounts(data); err == nil && !bytes.Equal(EncodeIBANLikeAccounts(digests), data) {
			t.Errorf("response %x does not encode to itself", data)
		}
	})
}
