package movement

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/big"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

// The causes of the movements of a SEP-41 token, whose contract is not an asset's.
const (
	TypeTokenTransfer Type = "token_transfer"
	TypeTokenMint     Type = "token_mint"
	TypeTokenBurn     Type = "token_burn"
	TypeTokenClawback Type = "token_clawback"
)

// TokenMovement is what one event of a SEP-41 token states. Nothing proves that the contract has done it.
type TokenMovement struct {
	Type     Type
	Token    chain.Hash // the ID of its contract
	From, To Address    // a mint has no From, and a burn or a clawback no To
	Amount   *big.Int   // in the token's smallest unit
	// RecipientMemo is a to_muxed_id that is a string, or in base64 one that is bytes, as ledgerview.GetMemo gives a memo.
	RecipientMemo string
}

// ListTokenMovements returns the movements of SEP-41 tokens in the events of a transaction, which may have no meta.
// Unless key is nil, it skips the events that do not contain it, and so have it neither as their token nor as a side.
func ListTokenMovements(stored *ledgerview.Transaction, key *[32]byte, networkID chain.Hash) (movements []TokenMovement, err error) {
	if !stored.IsContractTransaction {
		return nil, nil
	}
	var encoded []xdr.ContractEventView
	err = stored.VisitMeta(ledgerview.MetaVisitor{VisitEvent: func(_ int, event xdr.ContractEventView) {
		if key == nil || bytes.Contains(event.MustRaw(), key[:]) {
			encoded = append(encoded, event)
		}
	}})
	if err != nil {
		return nil, fmt.Errorf("transaction %s: %w", stored.Hash, err)
	}
	events, err := decodeEvents(encoded)
	if err != nil {
		return nil, fmt.Errorf("transaction %s: %w", stored.Hash, err)
	}
	for index := range events {
		if current, isMovement := parseTokenEvent(&events[index], networkID); isMovement {
			movements = append(movements, current)
		}
	}
	return movements, nil
}

// parseTokenEvent accepts both versions of SEP-41. In the first, a mint and a clawback name the administrator before the holder,
// and the data is never a map. In the second, any further topics may follow the holder.
func parseTokenEvent(event *xdr.ContractEvent, networkID chain.Hash) (_ TokenMovement, isMovement bool) {
	topics := event.Body.V0.Topics
	if event.ContractId == nil || len(topics) < 2 || topics[0].Sym == nil {
		return TokenMovement{}, false
	}
	first, second := newEventAddress(topics[1].Address), Address{}
	holder, data := first, event.Body.V0.Data
	if len(topics) > 2 && topics[2].Address != nil {
		second = newEventAddress(topics[2].Address)
		if data.I128 != nil { // The first is then the administrator, even if the second cannot hold a token.
			holder = second
		}
	}
	amount, muxedID := parseEventData(data)
	if _, isAssetEvent := getEventAsset(event, networkID); isAssetEvent || amount == nil || first.Kind == 0 {
		return TokenMovement{}, false
	}
	parsed := TokenMovement{Token: chain.Hash(*event.ContractId), Amount: ConvertInt128(*amount), RecipientMemo: parseRecipientMemo(data)}
	switch *topics[0].Sym {
	case EventTransfer:
		parsed.Type, parsed.From, parsed.To = TypeTokenTransfer, first, second.setMuxedID(muxedID)
		return parsed, second.Kind != 0
	case EventMint:
		parsed.Type, parsed.To = TypeTokenMint, holder.setMuxedID(muxedID)
	case EventBurn:
		parsed.Type, parsed.From = TypeTokenBurn, first
	case EventClawback:
		parsed.Type, parsed.From = TypeTokenClawback, holder
	}
	return parsed, parsed.From.Kind != 0 || parsed.To.Kind != 0
}

func parseRecipientMemo(data xdr.ScVal) string {
	switch value := GetField(data, muxedIDField); {
	case value.Str != nil:
		return string(*value.Str)
	case value.Bytes != nil:
		return base64.StdEncoding.EncodeToString(*value.Bytes)
	default:
		return ""
	}
}
