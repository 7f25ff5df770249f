package executiontest

import (
	"fmt"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// reservedRequestCount requests nearly fill the reservation limit of member 0.
const reservedRequestCount = 33

// encodeInstantTransfer returns the shortest kind of transfer that member 0 reserves for itself.
func (d *driver) encodeInstantTransfer(index int) []byte {
	return d.requireEncoding(payment.AppendTransfer(nil, payment.Transfer{
		ID: "p", Amount: 1, Debtor: d.getAccountID(0, index*7919%accountsPerMember), Creditor: d.getAccountID(0, index*104_729%accountsPerMember),
		ExpiresAt: payment.NewDeadline(d.time), RequiresAcceptance: true,
	}))
}

// fillReservations reserves requestCount full requests, and returns the position of the transfer at each index.
func (d *driver) fillReservations(requestCount int) (getPosition func(index int) payment.Position) {
	d.executeBlock(nil, d.newExecution(0, payment.AppendSetAcceptance(nil, payment.AcceptanceManual)))
	var requests []protocol.Request
	for index := range requestCount {
		requests = append(requests, d.newFullRequest(index, (*driver).encodeInstantTransfer))
	}
	d.executeBlock(nil, requests...)
	sequence := uint64(d.sequence)
	return func(index int) payment.Position { return payment.Position{Sequence: sequence, Index: uint32(index)} }
}

// listAcceptanceLoads returns loads of payment.AcceptanceVersion. They end reservations in a scattered order.
func listAcceptanceLoads() []load {
	const reservedCount = reservedRequestCount * protocol.MaxRequestInstructions
	var getPosition func(index int) payment.Position
	encodeDecision := func(d *driver, index int) []byte {
		index = index * 7919 % reservedCount
		return payment.AppendDecision(nil, &payment.Decision{Reservation: getPosition(index), Transfer: d.encodeInstantTransfer(index)})
	}
	afterReservations := func(requestCount, decidedRequestCount int, measured load) load {
		return load{measured.name, func(d *driver) (int, func()) {
			getPosition = d.fillReservations(requestCount)
			for index := range decidedRequestCount {
				d.executeBlock(nil, d.newFullRequest(index, encodeDecision))
			}
			return measured.prepare(d)
		}}
	}
	return []load{
		afterReservations(0, 0, newInstructionLoad("reserve", false, (*driver).encodeInstantTransfer)),
		afterReservations(reservedRequestCount, 0, newInstructionLoad("accept", true, encodeDecision)),
		afterReservations(reservedRequestCount, reservedRequestCount, newInstructionLoad("record outcome", true, func(_ *driver, index int) []byte {
			return payment.AppendRecordOutcome(nil, getPosition(index*104_729%reservedCount))
		})),
		afterReservations(reservedRequestCount, 0, newQueryLoad("overdue reservations", queryWeight, func(d *driver) ([]byte, error) {
			answer, _, err := d.Query(0, payment.AppendReservationQuery(nil, payment.ReservationQuery{}))
			return answer, err
		})),
		newInstructionLoad("set settlement account", true, func(d *driver, index int) []byte {
			code := fmt.Sprintf("DE%08d", index%(bankCodeCount/memberCount)*memberCount)
			return d.requireEncoding(payment.AppendSetSettlementAccount(nil, code, d.getAccountID(0, index%accountsPerMember)))
		}),
	}
}
