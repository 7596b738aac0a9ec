package replay

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"reflect"
	"strings"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/chain"
)

// resultsTimeout bounds the fetch for a divergence report. A ledger at the tip has no results file yet.
const resultsTimeout = httpclient.StallTimeout / 2

// addResultDifference names, in a divergence of a ledger among inputs, the first
// transaction whose computed result differs from the archive's.
func (s *session) addResultDifference(ctx context.Context, err error, inputs [][]chain.Ledger) {
	divergence, isDivergence := errors.AsType[*engine.DivergenceError](err)
	if !isDivergence || s.divergentResults == nil || s.source == nil {
		return
	}
	for _, input := range inputs {
		if index := int(divergence.Ledger) - int(input[0].Sequence); index >= 0 && index < len(input) {
			ctx, cancel := context.WithTimeout(ctx, resultsTimeout)
			defer cancel()
			recorded := []chain.Ledger{input[index]}
			if err := s.source.GetResults(ctx, recorded); err != nil {
				divergence.Detail += fmt.Sprintf("; the archive's results are not available for comparison: %v", err)
			} else {
				divergence.Detail = describeFirstResultDifference(recorded[0].Results, s.divergentResults) + "; " + divergence.Detail
			}
		}
	}
}

// describeFirstResultDifference compares two TransactionHistoryResultEntry records that differ.
func describeFirstResultDifference(expectedRecord, actualRecord []byte) string {
	var expected, actual xdr.TransactionHistoryResultEntry
	if err := errors.Join(expected.UnmarshalBinary(expectedRecord), actual.UnmarshalBinary(actualRecord)); err != nil {
		return fmt.Sprintf("the results cannot be decoded: %v", err)
	}
	expectedPairs, actualPairs := expected.TxResultSet.Results, actual.TxResultSet.Results
	for index := range min(len(expectedPairs), len(actualPairs)) {
		// Values that were just decoded can be encoded.
		expectedPair, _ := expectedPairs[index].MarshalBinary()
		actualPair, _ := actualPairs[index].MarshalBinary()
		if !bytes.Equal(expectedPair, actualPair) {
			return fmt.Sprintf("transaction %x, at index %d in apply order: %s", expectedPair[:hashBytes], index, DescribeResultDifference(expectedPair, actualPair))
		}
	}
	return fmt.Sprintf("expected %d results, actual %d", len(expectedPairs), len(actualPairs))
}

// DescribeResultDifference gives both of two xdr(TransactionResultPair) values, by their codes and in base64.
func DescribeResultDifference(expected, actual []byte) string {
	if !bytes.Equal(expected[:hashBytes], actual[:hashBytes]) {
		return fmt.Sprintf("the apply order differs, and has transaction %x at this index", actual[:hashBytes])
	}
	return fmt.Sprintf("expected result %s, actual result %s", FormatResult(expected[hashBytes:]), FormatResult(actual[hashBytes:]))
}

// FormatResult formats an xdr(TransactionResult), such as "TxFailed [PaymentUnderfunded], fee 100 (AAAA...)".
func FormatResult(encoded []byte) string {
	text := base64.StdEncoding.EncodeToString(encoded)
	var result xdr.TransactionResult
	if result.UnmarshalBinary(encoded) != nil {
		return text
	}
	code := result.Result.Code
	if inner, isFeeBump := result.Result.GetInnerResultPair(); isFeeBump {
		code = inner.Result.Result.Code
	}
	operations, _ := result.OperationResults()
	names := make([]string, len(operations))
	for index, operation := range operations {
		names[index] = formatCode(operation.Code)
		if operation.Tr != nil {
			arm, _ := operation.Tr.ArmForSwitch(int32(operation.Tr.Type))
			names[index] = formatCode(reflect.ValueOf(*operation.Tr).FieldByName(arm).Elem().FieldByName("Code").Interface().(fmt.Stringer))
		}
	}
	return fmt.Sprintf("%s %v, fee %d (%s)", formatCode(code), names, result.FeeCharged, text)
}

// formatCode drops the type's name, with which the SDK starts the name of a result code.
func formatCode(code fmt.Stringer) string {
	_, name, _ := strings.Cut(code.String(), "ResultCode")
	return name
}
