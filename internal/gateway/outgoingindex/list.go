package outgoingindex

// ListByID returns every record of paymentID. Under protocol version 1, a member's client key could use
// an ID that was in use.
func (o *Outbox) ListByID(paymentID string) (records []*Record, _ error) {
	values, err := o.store.Load().Find([]string{paymentID})
	if err != nil {
		return nil, err
	}
	for _, value := range values[0] {
		record, err := selectRecord([][]byte{value}, func(keys identifiers) bool { return keys.paymentID == paymentID })
		if err != nil {
			return nil, err
		}
		if record != nil {
			records = append(records, record)
		}
	}
	return records, nil
}
