package iso20022

import (
	"strconv"

	"mirova.example/viewsync/payment"
)

// clearingSystemName marks a ClrSysMmbId whose MmbId is a member number of the cluster.
const clearingSystemName = "VIEWSYNC"

// FormatAgent returns the element role, such as DbtrAgt, in the form that ReadPayments reads as member. It returns an
// empty string for payment.NoMember.
func FormatAgent(role string, member int) string {
	if member == payment.NoMember {
		return ""
	}
	const prefix = "<FinInstnId><ClrSysMmbId><ClrSysId><Prtry>" + clearingSystemName + "</Prtry></ClrSysId><MmbId>"
	const suffix = "</MmbId></ClrSysMmbId></FinInstnId>"
	return "<" + role + ">" + prefix + strconv.Itoa(member) + suffix + "</" + role + ">"
}
