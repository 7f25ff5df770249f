package payment

import "testing"

func FuzzOnlyTheRecordOfARevocationIsParsedAsOne(f *testing.F) {
	valid := RevocationID{0xab}.NewRefusal()
	for _, text := range []string{valid.Subject.Text, "revocation-AB0000000000000000000000", "revocation-", "revocation-zz0000000000000000000000", "p"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		refusal := valid
		refusal.Subject.Text = text
		refusal.Date = 1
		id, isValid := ParseRevocation(refusal)
		if isValid != (text == valid.Subject.Text) || isValid && id.NewRefusal() != valid {
			t.Fatalf("subject %q is parsed as %x, %v", text, id, isValid)
		}
	})
}
