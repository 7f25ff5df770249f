package membership

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

// A rotation leaves gateway.key.next in place until the ledger holds the handover of the key that it retires. That file is
// therefore the durable record of a handover that is still due. See journal/key-freshness.md.

const handoverPollInterval = 100 * time.Millisecond

// HasEnvelopes reports whether gateway keys encrypt private details in this cluster.
func (m *Member) HasEnvelopes() bool {
	_, currencyError := paymentconfig.GetCurrency(m.directory.Cluster)
	return currencyError == nil && m.GetEpochs().Latest().Version >= payment.CompactVersion
}

// readInstalledGatewayKey returns the key that a rotation would overwrite, or nil without gateway.key.
func (m *Member) readInstalledGatewayKey() (ed25519.PrivateKey, error) {
	key, err := m.directory.ReadOptionalKey(config.GatewayKeyFileName)
	if err != nil {
		return nil, fmt.Errorf("%s was not replaced, because it opens the private details of earlier payments and cannot be read: %w; "+
			"if it is damaged and has no backup, move it out of the directory and add --without-handover", config.GatewayKeyFileName, err)
	}
	return key, nil
}

// checkGatewayKey fails unless a rotation could hand over the current gateway key. With isPrepared, a gateway on another
// host may do that.
func (m *Member) checkGatewayKey(isPrepared bool) error {
	if !m.HasEnvelopes() {
		return nil
	}
	installed, err := m.readInstalledGatewayKey()
	isCurrent := installed != nil && config.GetPublicKey(installed) == m.getOwnKeys().GatewayKey
	if err != nil || isCurrent || isPrepared || m.AllowsMissingHandover {
		return err
	}
	return fmt.Errorf("no key was replaced, because %s lacks the current %s, which opens the private details of earlier payments. "+
		"If a gateway on another host has it, rotate with --prepare first. If it is lost, add --without-handover", m.directory.Path, config.GatewayKeyFileName)
}

// completeHandover precedes the installation of the next keys. If gateway.key.next is in force, it returns once the ledger
// holds the handovers of the key in gateway.key and of the key that the rotation has retired.
func (m *Member) completeHandover(ctx context.Context) error {
	if !m.HasEnvelopes() {
		return nil
	}
	next, err := m.directory.ReadOptionalKey(config.GatewayKeyFileName + config.NextKeySuffix)
	if next == nil || config.GetPublicKey(next) != m.getOwnKeys().GatewayKey {
		return err
	}
	installed, err := m.readInstalledGatewayKey()
	if installed != nil {
		err = m.HandOverKey(ctx, installed)
	}
	if errors.Is(err, errHandoverRefused) {
		return fmt.Errorf("the new keys are in force, but %s was not replaced: %w. Move that file to a safe place, and repeat the command "+
			`with --without-handover. After another rotation, "viewsync keys hand-over" may accept the file`, config.GatewayKeyFileName, err)
	}
	if err != nil || m.AllowsMissingHandover {
		return err
	}
	if err := m.waitForHandover(ctx, next); err != nil {
		return fmt.Errorf("the new keys are in force, but the ledger does not hold the handover of the previous gateway key yet (%w). "+
			`Keep every copy of that key. Run the gateway that has it and %s%s, or run "viewsync keys hand-over" with it, and then repeat the command. `+
			"If that key is lost, add --without-handover", err, config.GatewayKeyFileName, config.NextKeySuffix)
	}
	return nil
}

// waitForHandover returns once current, the member's gateway key, opens the envelopes of its predecessor.
func (m *Member) waitForHandover(ctx context.Context, current ed25519.PrivateKey) error {
	committee := m.GetEpochs().Latest()
	keys := envelope.ListGatewayKeys(committee, m.GetID(), m.ownEntry)
	index := keys.FindIndex(current)
	if index < 1 {
		return nil
	}
	recipient := envelope.NumberedKey{Number: keys[index].Number, Key: current}
	for {
		handovers, err := envelope.QueryHandovers(func(query []byte) ([]byte, error) { return m.client.GetReader().QueryAgreedAnswer(ctx, query) })
		if err != nil || envelope.IsHandedOver(committee.ClusterID, handovers, &keys[index-1], recipient) {
			return err
		}
		if err := wait.Sleep(ctx, handoverPollInterval); err != nil {
			return err
		}
	}
}
