package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentconfig"
)

// gatewayOptions are the flags of the commands that call a gateway.
type gatewayOptions struct {
	directoryPath string
	url           string
	tokenPath     string

	certificatePath, keyPath string
}

func (o *gatewayOptions) addFlags(command *cobra.Command) {
	addDirectoryFlag(command, &o.directoryPath, "the member's replica directory")
	command.Flags().StringVar(&o.url, "gateway", "", "URL of the member's gateway (default: the address in the directory)")
	command.Flags().StringVar(&o.tokenPath, "token-file", "", "file of mode 0600 with the token to send (default: gateway.token in the directory)")
	command.Flags().StringVar(&o.certificatePath, "client-certificate", "", "PEM file of the client certificate (default: gateway.client_certificate in the settings)")
	command.Flags().StringVar(&o.keyPath, "client-key", "", "PEM file of mode 0600 with the key of --client-certificate")
	command.MarkFlagsRequiredTogether("client-certificate", "client-key")
}

func (o *gatewayOptions) openGateway() (*config.Directory, *api.Client, error) {
	directory, err := paymentconfig.LoadDirectory(o.directoryPath)
	if err != nil {
		return nil, nil, err
	}
	directory.TokenPath = o.tokenPath
	if o.certificatePath != "" {
		directory.Settings.Gateway.ClientCertificate = o.certificatePath
		directory.Settings.Gateway.ClientKey = o.keyPath
	}
	client, err := api.NewClient(directory, o.url)
	return directory, client, err
}

// callOptions are the flags of the commands that make one call to a gateway, which is safe to repeat.
type callOptions struct {
	gatewayOptions
	timeout time.Duration
}

func (o *callOptions) addFlags(command *cobra.Command) *cobra.Command {
	o.gatewayOptions.addFlags(command)
	command.Flags().DurationVar(&o.timeout, "timeout", 30*time.Second, "give up after this long without an answer")
	return command
}

// sendRequest retries request until the timeout of the command.
func (o *callOptions) sendRequest(ctx context.Context, request *api.Request) error {
	_, gateway, err := o.openGateway()
	if err != nil {
		return err
	}
	defer gateway.Close()
	return o.sendToGateway(ctx, gateway, request)
}

// sendToGateway is sendRequest for an open gateway.
func (o *callOptions) sendToGateway(ctx context.Context, gateway *api.Client, request *api.Request) error {
	if o.timeout <= 0 {
		return fmt.Errorf("--timeout is %v, expected a positive duration", o.timeout)
	}
	ctx, cancel := context.WithTimeout(ctx, o.timeout)
	defer cancel()
	err := gateway.SendWithRetries(ctx, request)
	if err != nil && api.IsRetryable(err) {
		return fmt.Errorf("no answer; running the command again is safe: %w", err)
	}
	return err
}

// printResult is sendRequest, and then prints the result.
func (o *callOptions) printResult(command *cobra.Command, request *api.Request) error {
	if err := o.sendRequest(command.Context(), request); err != nil {
		return err
	}
	return printIndentedJSON(command.OutOrStdout(), request.Result)
}
