package acceptance

import (
	"context"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

// OrderSetting is OrderInstruction for the setting of payment.AppendSequencedSetting. If it fails, that setting may still
// execute, but never after the setting of a later call.
func (s *Service) OrderSetting(ctx context.Context, setting []byte) (result payment.Result, position api.Position, err error) {
	_, position, err = s.ReadPosition(ctx)
	for err == nil {
		result, position, err = s.OrderInstruction(ctx, payment.AppendSequencedSetting(nil, uint64(position.Sequence), setting))
		// Otherwise a concurrent call has overtaken this one.
		if result.Reason != payment.ReasonExpired {
			break
		}
	}
	return result, position, err
}
