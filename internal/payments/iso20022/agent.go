package iso20022

import (
	"strconv"

	"mirova.example/viewsync/payment"
)

// clearingSystemName marks a ClrSysMmbId whose MmbId is a member number of the cluster.
const clearingSystemName = "VIEWSYNC"

// FormatAgent returns the element role, such as DbtrAgt, in the form that ReadPayments reads as member and as bic, which is
// valid or empty. It returns an empty string for payment.NoMember.
func FormatAgent(role string, member int, bic string) string {
	if member == payment.NoMember {
		return ""
	}
	if bic != "" {
		bic = "<BICFI>" + bic + "</BICFI>"
	}
	const prefix = "<ClrSysMmbId><ClrSysId><Prtry>" + clearingSystemName + "</Prtry></ClrSysId><MmbId>"
	const suffix = "</MmbId></ClrSysMmbId></FinInstnId>"
	return "<" + role + "><FinInstnId>" + bic + prefix + strconv.Itoa(member) + suffix + "</" + role + ">"
}
