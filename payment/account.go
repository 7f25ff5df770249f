package payment

// Account is an account with its owner, its balance in minor units and its status.
type Account struct {
	ID      string
	Member  int
	Balance int64
	Status  AccountStatus
}

const (
	// GeneratedBalance is the opening balance of every generated account.
	GeneratedBalance = 1_000_000_000
	// GeneratedIDSize is the length of every generated account ID.
	GeneratedIDSize = 22
)

// GenerateAccount returns the account at index, from 0, of a cluster that was
// initialized with an account count.
func GenerateAccount(index, memberCount int) Account {
	var buffer [GeneratedIDSize]byte
	return Account{
		ID:      string(AppendGeneratedID(buffer[:0], index)),
		Member:  GetGeneratedOwner(index, memberCount),
		Balance: GeneratedBalance,
	}
}

// GetGeneratedOwner returns the owner of the generated account at index: member
// m owns the indexes m, m + memberCount, m + 2*memberCount and so on.
func GetGeneratedOwner(index, memberCount int) int { return index % memberCount }

// AppendGeneratedID appends the ID of the generated account at index. It has the
// form of an IBAN: the unassigned country code ZZ, two ISO 7064 check digits
// and index as 18 digits.
func AppendGeneratedID(buffer []byte, index int) []byte {
	const countrySuffix = 353500 // "ZZ00" with Z = 35
	number := uint64(index)
	check := 98 - (number%97*1_000_000+countrySuffix)%97
	buffer = append(buffer, "ZZ00000000000000000000"...)
	id := buffer[len(buffer)-GeneratedIDSize:]
	id[2], id[3] = '0'+byte(check/10), '0'+byte(check%10)
	for offset := GeneratedIDSize - 1; number > 0; offset, number = offset-1, number/10 {
		id[offset] = '0' + byte(number%10)
	}
	return buffer
}
