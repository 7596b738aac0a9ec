package cluster

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"ledgersync/internal/testutil/bubble"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// removalAnswer is what one stub coordinator answers to a RemoveLostRequest. A nil reply is a refusal.
type removalAnswer struct{ reply *protocol.RemoveLostReply }

// removeAtStubs runs RemoveLostMembers against one coordinator for each of answers. The first leads, and lists members.
func removeAtStubs(t *bubble.T, names string, members *protocol.MemberList, answers ...removalAnswer) error {
	credentials, err := transport.DeriveCredentials([]byte(strings.Repeat("ab", 32)))
	if err != nil {
		t.Fatal(err)
	}
	var addresses []string
	for index, answer := range answers {
		mux := http.NewServeMux()
		transport.HandleCall(mux, protocol.RemoveLostProcedure,
			func(context.Context, *protocol.RemoveLostRequest) (*protocol.RemoveLostReply, error) {
				if answer.reply == nil {
					return nil, &transport.RefusedError{Reason: "not an absent member"}
				}
				return answer.reply, nil
			})
		if index == 0 {
			transport.HandleAwaitLeadership(mux, func(context.Context) error { return nil })
			transport.HandleCall(mux, protocol.ListMembersProcedure,
				func(context.Context, *protocol.Empty) (*protocol.MemberList, error) { return members, nil })
		}
		listener := t.Listen()
		addresses = append(addresses, listener.Addr().String())
		go func() { _ = transport.Serve(t.Context(), listener, credentials, mux) }()
	}
	return RemoveLostMembers(t.Context(), credentials.WithDialer(t.Dial), addresses, strings.Fields(names), false)
}

func TestOutcomeOfARemovalAgreesWithTheNode(t *testing.T) {
	refused := removalAnswer{}
	accepted := removalAnswer{&protocol.RemoveLostReply{}}
	running := removalAnswer{&protocol.RemoveLostReply{HasQuorum: true}}
	members := &protocol.MemberList{
		Stores: []protocol.StoreStatus{{Name: "store-0", Connected: true}},
		Coordinators: []protocol.CoordinatorStatus{
			{Name: "coordinator-0", Connected: true}, {Name: "coordinator-1", Connected: true}, {Name: "coordinator-2"},
		},
	}
	for description, test := range map[string]struct {
		names         string
		answers       []removalAnswer
		expectedError string
	}{
		"a cold start overtakes a request": {"store-1", []removalAnswer{refused, accepted, refused}, ""},
		"every coordinator refuses":        {"store-1", []removalAnswer{refused, refused, refused}, "not an absent member"},
		"several members":                  {"store-1 store-2", []removalAnswer{accepted}, "--unsafe"},
		"absent coordinator":               {"coordinator-2", []removalAnswer{running, running}, ""},
		"standby coordinator":              {"coordinator-1", []removalAnswer{running, running}, "is connected"},
		"leading coordinator":              {"coordinator-0", []removalAnswer{running, running}, "so it is not lost"},
	} {
		t.Run(description, func(t *testing.T) {
			bubble.Run(t, func(t *bubble.T) {
				err := removeAtStubs(t, test.names, members, test.answers...)
				if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
					t.Fatalf("expected the error %q, actual %v", test.expectedError, err)
				}
			})
		})
	}
}
