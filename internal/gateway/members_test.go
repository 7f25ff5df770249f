package gateway

import (
	"fmt"
	"net/http"
	"testing"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

func (c *scriptedCluster) assignBankCode(code, member string) {
	c.ledger.ApplyMotion(application.Context{Time: c.chain.GetTime()}, application.Motion{"bank-code", code, member})
}

func TestMembersAreListedWithTheirBankCodes(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startPayer()
	cluster.assignBankCode("GBNWBK", "2")
	cluster.assignBankCode("DE37040044", "2")
	listed := callEndpoint[api.Members](gateway, http.MethodGet, api.MembersPath, nil, http.StatusOK).Members
	require.Equal(t, len(listed), replicaCount)
	require.Equal(t, fmt.Sprint(listed[2]), fmt.Sprintf("{2 %s true [DE37040044 GBNWBK] []}", cluster.directories[2].Self.Name))
	members, err := cluster.openPaymentClient().ListMembers(t.Context())
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(members), fmt.Sprint(listed))
}
