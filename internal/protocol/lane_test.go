package protocol

import (
	"errors"
	"testing"
)

func TestOverdueHoldsOneRecoveryRequestPerMember(t *testing.T) {
	for secondSigner, expected := range []error{ErrMalformed, ErrMalformed, nil} {
		message := &Overdue{Recoveries: make([]RecoveryRequest, 2)}
		message.Recoveries[0].Signer, message.Recoveries[1].Signer = 1, MemberID(secondSigner)
		if err := Decode(Encode(message), &Overdue{}); !errors.Is(err, expected) {
			t.Errorf("signers 1 and %d decode with error %v, expected %v", secondSigner, err, expected)
		}
	}
}
