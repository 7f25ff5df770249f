// Verifies a receipt as docs/reference/receipt-format.md specifies it. It shares no code with viewsync.
//
//   node examples/node/receipt.mjs cluster/cluster.toml receipt.json
import assert from "node:assert/strict";
import { createCipheriv, createHash, createPublicKey, verify } from "node:crypto";
import { existsSync, readFileSync, realpathSync } from "node:fs";
import { fileURLToPath } from "node:url";

const COMMIT_TAG = 5, RECEIPT_TAG = 12, VOTER_ROLE = 2, MAX_RECEIPT_SIZE = 32 << 20, MAX_PROOF_SIZE = 4 << 20;
const CANCELLATION_TAG = 17, EXPIRY_TAG = 25, DECISION_TAG = 28, TRAILER_TAG = 153, CANCELLATION_MARKER = 50_000, MAX_MEMBER_COUNT = 15_024;
const PURPOSES = ["payment", "funding", "defunding", "return"];
// The fields of an envelope's plaintext, by the byte that precedes each.
const PRIVATE_FIELDS = [
  "reference", "debtor_name", "creditor_name", "debtor_address", "creditor_address", "debtor_bic", "creditor_bic", "purpose_code",
  "debtor", "creditor", "instruction_id",
];
const SALT_SIZE = 6, ENVELOPE_TAG_SIZE = 20;
const REASONS = [
  "", "invalid_amount", "unknown_account", "not_authorized", "insufficient_funds", "duplicate_id", "account_exists",
  "account_limit", "malformed_instruction", "not_paying_session", "future_date", "expired_date", "ambiguous_account",
  "wrong_creditor_member", "creditor_member_required", "invalid_iban", "bank_code_not_owned", "account_blocked",
  "account_closed", "account_not_empty", "liquidity_limit", "return_exceeds_original", "unknown_original",
  "ambiguous_original", "cancelled", "expired", "wrong_envelope_key", "unreadable_envelope", "reserved",
  "rejected_by_payee", "payee_offline", "reservation_limit", "invalid_deadline",
];
// After these reasons the same ID can still settle, or has an outcome elsewhere.
const PROVISIONAL_REASONS = [
  "duplicate_id", "malformed_instruction", "not_paying_session", "future_date", "expired_date", "return_exceeds_original",
  "unknown_original", "ambiguous_original", "wrong_envelope_key", "unreadable_envelope", "reserved",
];
const UNFENCED_TAG = 131, BANK_CODE_FORM = 224, NOT_FINAL = "the result is not a final outcome";
// Each country of a packed IBAN, with the length of its IBANs.
const IBAN_FORMATS = `AD24 AE23 AL28 AT20 AZ28 BA20 BE16 BG22 BH22 BI27 BR29 BY28 CH21 CR22 CY28 CZ24 DE22 DJ27 DK18 DO28 EE20 EG29 ES24
  FI18 FK18 FO18 FR27 GB22 GE22 GI23 GL18 GR27 GT28 HN28 HR21 HU28 IE22 IL23 IQ23 IS26 IT27 JO30 KW30 KZ20 LB28 LC32
  LI21 LT20 LU20 LV21 LY25 MC27 MD24 ME22 MK19 MN20 MR27 MT31 MU30 NI28 NL18 NO15 OM23 PK24 PL28 PS29 PT25 QA29 RO24
  RS22 RU33 SA24 SC31 SD18 SE24 SI19 SK24 SM27 SO23 ST25 SV28 TL23 TN24 TR26 UA29 VA22 VG24 XK20 YE30 ZZ22`.split(/\s+/);

class ByteReader {
  offset = 0;
  constructor(data) { this.data = data; }
  get remainingSize() { return this.data.length - this.offset; }
  readFixed(size) {
    assert(size <= this.remainingSize, `${this.remainingSize} bytes remain, expected ${size}`);
    return this.data.subarray(this.offset, (this.offset += size));
  }
  readBigEndian(size) { return this.readFixed(size).reduce((value, byte) => (value << 8n) | BigInt(byte), 0n); }
  readLittleEndian(size) { return this.readFixed(size).reduceRight((value, byte) => (value << 8n) | BigInt(byte), 0n); }
  readNumber(size) { return Number(this.readBigEndian(size)); }
  readText(size) { return this.readFixed(size).toString("utf8"); }
  readBytes() { return this.readFixed(this.readNumber(4)); }
  skipList(itemSize) { this.readFixed(this.readNumber(4) * itemSize); }
  readList(readItem) {
    const items = [];
    for (let count = this.readNumber(4); count > 0; count--) items.push(readItem());
    return items;
  }
  readVarint() {
    for (let value = 0n, shift = 0n; ; shift += 7n) {
      const byte = this.readBigEndian(1);
      value |= (byte & 127n) << shift;
      if (byte < 128n) return value;
    }
  }
}

const hashBytes = (...parts) => createHash("sha256").update(Buffer.concat(parts)).digest();

function decodeHex(text) {
  const data = Buffer.from(text, "hex");
  assert.equal(2 * data.length, text.length, "expected hexadecimal digits");
  return data;
}

// Reads the few keys that a verifier needs from a file that viewsync wrote. Use a TOML library for more.
export function readCluster(path) {
  const text = readFileSync(path, "utf8");
  const listValues = (key, source = text) => [...source.matchAll(new RegExp(`^${key} = ['"]?(\\w+)`, "gm"))].map((match) => match[1]);
  // A [[participants]] table has a replica_key too, which does not vote.
  const replicaTables = text.split(/^(?=\[)/m).filter((table) => table.startsWith("[[replicas]]")).join("");
  return {
    fingerprint: listValues("fingerprint")[0],
    currency: listValues("currency")[0],
    exponent: Number(listValues("currency_exponent")[0] ?? 2), // Format 1 omits it; see ISO 4217 for other currencies.
    genesis: {
      epoch: 0,
      version: Number(listValues("format_version")[0]),
      members: listValues("replica_key", replicaTables).map((key) => ({ role: VOTER_ROLE, key: decodeHex(key) })),
    },
  };
}

export function formatAmount(cluster, minorUnits) {
  const digits = String(minorUnits < 0n ? -minorUnits : minorUnits).padStart(cluster.exponent + 1, "0");
  const pointOffset = digits.length - cluster.exponent;
  return (minorUnits < 0n ? "-" : "") + digits.slice(0, pointOffset) + (cluster.exponent > 0 ? "." : "") + digits.slice(pointOffset);
}

// getRequiredCount takes the numbers of voters and of tolerated faults.
function verifySignatures(cluster, committee, { tag, content, signatures }, getRequiredCount) {
  const epoch = Buffer.alloc(4);
  epoch.writeUInt32BE(committee.epoch);
  const statement = hashBytes(Buffer.of(committee.version, tag), decodeHex(cluster.fingerprint), epoch, ...content);
  for (const { signer, signature } of signatures) {
    assert(Number.isInteger(signer) && committee.members[signer]?.role === VOTER_ROLE, `signer ${signer} is not a voter`);
    const key = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: committee.members[signer].key.toString("base64url") } });
    assert(verify(null, statement, key, signature), `the signature of replica ${signer} is invalid`);
  }
  const voterCount = committee.members.filter((member) => member.role === VOTER_ROLE).length;
  const requiredCount = Math.floor(getRequiredCount(voterCount, Math.floor((voterCount - 1) / 3)));
  const signerCount = new Set(signatures.map(({ signer }) => signer)).size;
  assert(signerCount >= requiredCount, `${signerCount} voters have signed, expected at least ${requiredCount}`);
}

function readHeader(reader) {
  const start = reader.offset, header = {};
  reader.readFixed(8 + 8 + 40);
  const flags = reader.readNumber(1);
  [58, 26, 90].forEach((size) => reader.skipList(size));
  if (flags & 2) {
    reader.readFixed(4 + 25);
    reader.skipList(90);
    if (reader.readNumber(1) === 1) {
      header.change = {
        epoch: reader.readNumber(4),
        version: reader.readNumber(1),
        members: reader.readList(() => ({
          role: reader.readNumber(1),
          key: reader.readFixed(32),
          name: reader.readBytes(), peerAddress: reader.readBytes(), clientAddress: reader.readBytes(),
        })),
      };
      reader.skipList(35);
      reader.readFixed(36);
      reader.skipList(66);
    }
  }
  if (flags & 4) header.closing = reader.readFixed(32);
  return { ...header, hash: hashBytes(reader.data.subarray(start, reader.offset)) };
}

// Returns the proof that a receipt of version 3 describes by delta.
function restoreProof(previous, delta) {
  const reader = new ByteReader(delta);
  const pieces = reader.readList(() => {
    const literal = reader.readBytes(), offset = reader.readNumber(4), end = offset + reader.readNumber(4);
    assert(end <= previous.length, `a delta copies up to offset ${end}, but the previous proof has ${previous.length} bytes`);
    return [literal, previous.subarray(offset, end)];
  }).flat();
  assert.equal(reader.remainingSize, 0, "the delta has trailing bytes");
  assert(pieces.reduce((size, piece) => size + piece.length, 0) <= MAX_PROOF_SIZE, `the proof exceeds ${MAX_PROOF_SIZE} bytes`);
  return Buffer.concat(pieces);
}

// Returns the committee that follows committee.
function verifyEpochProof(cluster, committee, proof) {
  const reader = new ByteReader(proof);
  const last = readHeader(reader);
  const descendant = reader.readNumber(1) === 1 ? readHeader(reader) : undefined;
  assert.equal(reader.readNumber(1), COMMIT_TAG, "expected a commit certificate");
  const viewAndSequence = reader.readFixed(16), blockHash = reader.readFixed(32);
  const signatures = reader.readList(() => ({ signer: reader.readNumber(2), signature: reader.readFixed(64) }));
  assert.equal(reader.remainingSize, 0, "the epoch proof has trailing bytes");
  assert.equal(last.change?.epoch, committee.epoch + 1, `the header does not end epoch ${committee.epoch}`);
  assert.deepEqual(blockHash, (descendant ?? last).hash, "the certificate is for another block");
  if (descendant) assert.deepEqual(descendant.closing, last.hash, "the descendant follows another block");
  verifySignatures(cluster, committee, { tag: COMMIT_TAG, content: [blockHash, viewAndSequence], signatures }, (n, f) => (n + f + 2) / 2);
  return last.change;
}

const readUuid = (reader) => [4, 2, 2, 2, 6].map((size) => reader.readFixed(size).toString("hex")).join("-");

function readIdentifier(reader, paymentId) {
  const first = reader.readNumber(1);
  if (first === 240) return reader.readText(reader.readNumber(1));
  if (first === 241) return readUuid(reader);
  if (first === 242) return paymentId;
  return reader.readText(first >> 4) + reader.readFixed(first & 15).toString("hex");
}

function readDigits(reader, digitCount) {
  if (digitCount === 0) return "";
  const size = Math.ceil((10n ** BigInt(digitCount) - 1n).toString(2).length / 8);
  return String(reader.readLittleEndian(size)).padStart(digitCount, "0");
}

function readPackedAccount(reader) {
  const form = reader.readNumber(1);
  if (form === BANK_CODE_FORM) return reader.readText(reader.readNumber(1));
  if (form === 225) return readIdentifier(reader);
  const format = IBAN_FORMATS[form % 112], country = format.slice(0, 2);
  const prefix = form < 112 ? "" : reader.readText(reader.readNumber(1));
  const digitCount = Number(format.slice(2)) - 4 - prefix.length;
  const lowDigits = readDigits(reader, Math.min(digitCount, 16));
  const bban = prefix + readDigits(reader, Math.max(digitCount - 16, 0)) + lowDigits;
  return country + String(98n - computeIbanRemainder(`${country}00${bban}`)).padStart(2, "0") + bban;
}

function computeIbanRemainder(iban) {
  return BigInt([...iban.slice(4), ...iban.slice(0, 4)].map((character) => parseInt(character, 36)).join("")) % 97n;
}

// The bank identifier follows the check digits, in Italy and San Marino after one letter.
function isIbanUnderBankCode(iban, code) {
  const isValid = /^[A-Z]{2}\d\d[A-Z\d]{11,30}$/.test(iban) && computeIbanRemainder(iban) === 1n;
  return isValid && iban.startsWith(code.slice(0, 2)) && iban.startsWith(code.slice(2), /^(IT|SM)/.test(code) ? 5 : 4);
}

function decodePrivateFields(plaintext) {
  const [reference, ...parts] = plaintext.toString("utf8").replace(/\0+$/, "").split(/([\x00-\x1f])/);
  const fields = { reference };
  for (let index = 0; index < parts.length; index += 2) {
    const number = parts[index].charCodeAt(0);
    assert(number > (parts[index - 2]?.charCodeAt(0) ?? 0) && number < PRIVATE_FIELDS.length, `field ${number} is unknown or out of order`);
    fields[PRIVATE_FIELDS[number]] = parts[index + 1];
  }
  return fields;
}

// Returns the private fields of the transfer that begins at start, and whose envelope is next in reader.
function openEnvelope(reader, start, keyHex) {
  if (keyHex === undefined) return { reference: "", envelope: "sealed" };
  reader.readVarint();
  reader.readVarint();
  reader.readFixed(SALT_SIZE);
  const key = decodeHex(keyHex), header = reader.data.subarray(start, reader.offset);
  const encrypt = (input) => {
    const cipher = createCipheriv("chacha20-poly1305", key, Buffer.alloc(12), { authTagLength: 16 });
    return { output: Buffer.concat([cipher.update(input), cipher.final()]), tag: cipher.getAuthTag() };
  };
  // Encryption also decrypts. The cipher's own tag is not transmitted, so the plaintext is encrypted again.
  const plaintext = encrypt(reader.readFixed(reader.remainingSize - ENVELOPE_TAG_SIZE)).output;
  const expectedTag = hashBytes(key, encrypt(plaintext).tag, header).subarray(0, ENVELOPE_TAG_SIZE);
  assert.deepEqual(reader.readFixed(ENVELOPE_TAG_SIZE), expectedTag, "envelope_key does not open the envelope");
  return decodePrivateFields(plaintext);
}

function decodeInstruction(cluster, data, envelopeKey) {
  const reader = new ByteReader(data), payment = {};
  const formatSigned = (value) => formatAmount(cluster, BigInt.asIntN(64, value));
  let flags = reader.readNumber(1);
  if (flags === 1) {
    payment.amount = formatSigned(reader.readLittleEndian(8));
    [payment.id, payment.debtor, payment.creditor] = [...reader.readFixed(3)].map((size) => reader.readText(size));
    return { ...payment, reference: reader.readText(reader.remainingSize) };
  }
  if (flags === CANCELLATION_TAG || flags === EXPIRY_TAG) flags = reader.readNumber(1);
  if (flags === DECISION_TAG) {
    // The result repeats the reservation's sequence and index, and the code of a rejection.
    reader.readVarint();
    reader.readVarint();
    if (reader.readNumber(1) === 1) reader.readFixed(4);
    flags = reader.readNumber(1);
  }
  const transferStart = reader.offset - 1;
  assert(flags >= 96 || (flags >= 65 && flags <= 67), "the instruction is not a payment");
  if (flags < 96) {
    payment.purpose = PURPOSES[flags - 64];
    if (payment.purpose === "return") {
      const [sequence, index, member] = [8, 4, 2].map((size) => Number(reader.readLittleEndian(size)));
      const amount = formatSigned(reader.readLittleEndian(8));
      const [id, returnReason] = [...reader.readFixed(2)].map((size) => reader.readText(size));
      payment.original = { sequence, index, member, id, amount };
      if (returnReason) payment.return_reason = returnReason;
    }
    flags = reader.readNumber(1);
  }
  const isCompact = flags < 128, compactFlags = isCompact ? flags : 0;
  if (isCompact) flags = (compactFlags & 1) | (compactFlags & 16 ? reader.readNumber(1) : 0);
  const isBankCode = {};
  const readAccount = (name) => {
    isBankCode[name] = isCompact && data[reader.offset] === BANK_CODE_FORM;
    return isCompact ? readPackedAccount(reader) : readIdentifier(reader);
  };
  payment.amount = formatSigned(reader.readVarint());
  payment.id = compactFlags & 2 ? readUuid(reader) : readIdentifier(reader);
  payment.debtor = payment.purpose === "funding" ? "" : readAccount("debtor");
  payment.creditor = payment.purpose === "defunding" ? "" : readAccount("creditor");
  if (flags & 1) payment.date = new Date(Number(reader.readLittleEndian(2)) * 86_400_000).toISOString().slice(0, 10);
  if (flags & 2) payment.expected_creditor_member = Number(reader.readLittleEndian(2));
  ["uetr", "end_to_end_id", "instruction_id", "transaction_id"].forEach((name, index) => {
    if (flags & (4 << index)) payment[name] = readIdentifier(reader, payment.id);
  });
  if (flags & 64) reader.readFixed(reader.readNumber(1));
  if (isCompact && flags & 128) payment.requires_acceptance = true;
  if (compactFlags & 8) payment.expires_at = formatTime(reader.readLittleEndian(6) * 1_000_000n);
  if (!(compactFlags & 4)) return { ...payment, ...decodePrivateFields(reader.readFixed(reader.remainingSize)) };
  const opened = openEnvelope(reader, transferStart, envelopeKey);
  for (const name of ["debtor", "creditor"]) {
    if (name in opened) {
      assert(isBankCode[name] && isIbanUnderBankCode(opened[name], payment[name]), `${name} is no IBAN under the bank code of the payment`);
    } else {
      assert(!isBankCode[name] || opened.envelope === "sealed" || payment.purpose === "return", `the envelope lacks the IBAN of ${name}`);
    }
  }
  assert(!("instruction_id" in opened) || payment.purpose === "return", "only the envelope of a return has instruction_id");
  return { ...payment, ...opened };
}

// Throws unless the result is the final outcome of transfer, which instruction encodes.
function decodeResult(data, instruction, transfer) {
  const isDecision = instruction[0] === DECISION_TAG;
  const reader = new ByteReader(data), fields = { 129: 0, 130: 0 };
  if (data[0] < 128) Object.assign(fields, { 129: reader.readNumber(1), 130: Number(reader.readLittleEndian(reader.remainingSize)) });
  while (reader.remainingSize > 1 && data[reader.offset] !== TRAILER_TAG) fields[reader.readNumber(1)] = Number(reader.readVarint());
  const reason = REASONS[fields[129]];
  assert(reason !== undefined && !PROVISIONAL_REASONS.includes(reason) && isDecision === 176 in fields, NOT_FINAL);
  assert(!(transfer.id.startsWith(" refusal ") && Number(transfer.amount) === 0), "the instruction is the record of a refusal");
  if (UNFENCED_TAG in fields) {
    const isCancellation = [CANCELLATION_TAG, EXPIRY_TAG].includes(instruction[0]) || hasCancellationMarker(transfer);
    const isRefusedLiquidity = ["funding", "defunding"].includes(transfer.purpose) && reason === "not_authorized";
    assert(!isCancellation && !isRefusedLiquidity, NOT_FINAL);
  }
  const outcome = fields[129] === 0 ? { status: "settled", creditor_member: fields[130] } : { status: "rejected", reason };
  if (!isDecision) return outcome;
  if (179 in fields) outcome.payee_reason = String.fromCharCode(...[0, 8, 16, 24].map((shift) => (fields[179] >>> shift) & 255));
  return { ...outcome, creditor_member: fields[130], member: fields[178] ?? 0, reservation: { sequence: fields[176], index: fields[177] ?? 0 } };
}

function hasCancellationMarker({ amount, expected_creditor_member: marker }) {
  return amount.startsWith("-") && marker >= CANCELLATION_MARKER && marker <= CANCELLATION_MARKER + MAX_MEMBER_COUNT;
}

// Returns the cancelled payment if transfer is a cancellation of protocol version 4, and otherwise transfer.
function restoreCancelledPayment(transfer) {
  const { expected_creditor_member: marker, ...cancelled } = transfer;
  if (!hasCancellationMarker(transfer) || transfer.reason !== "invalid_amount") return transfer;
  if (marker > CANCELLATION_MARKER) cancelled.expected_creditor_member = marker - CANCELLATION_MARKER - 1;
  return { ...cancelled, amount: transfer.amount.slice(1), reason: "cancelled" };
}

function formatTime(nanoseconds) {
  const fraction = `.${String(nanoseconds % 1_000_000_000n).padStart(9, "0")}`.replace(/\.?0*$/, "");
  return `${new Date(Number(nanoseconds / 1_000_000n)).toISOString().slice(0, 19)}${fraction}Z`;
}

// Throws if text exceeds MAX_RECEIPT_SIZE besides its valid deltas. It precedes JSON.parse, which has no bound on memory.
function checkSize(cluster, text) {
  const message = `the receipt has more than ${MAX_RECEIPT_SIZE} bytes`;
  let countedSize = Buffer.byteLength(text), committee = cluster.genesis, proof = Buffer.alloc(0);
  const elementPattern = /(?:"epoch_proofs"\s*:\s*\[|\s*,)\s*"(\w*)"/y;
  elementPattern.lastIndex = text.indexOf('"epoch_proofs"');
  while (countedSize > MAX_RECEIPT_SIZE) {
    const element = elementPattern.exec(text)?.[1];
    assert(element?.length <= MAX_RECEIPT_SIZE, message);
    try {
      proof = restoreProof(proof, decodeHex(element));
      committee = verifyEpochProof(cluster, committee, proof);
    } catch (cause) {
      throw new Error(message, { cause });
    }
    countedSize -= Math.min(element.length, 2 * proof.length);
  }
}

// JSON.parse keeps only the last of two equal names, so the text then has more strings than the value.
function parseStrictly(text) {
  const value = JSON.parse(text);
  const countQuotes = (json) => json.replace(/\\./g, "").split('"').length;
  assert.equal(countQuotes(text), countQuotes(JSON.stringify(value)), "the receipt repeats a name");
  return value;
}

// Returns the payment that the receipt in text proves, or throws.
export function verifyReceipt(cluster, text) {
  checkSize(cluster, text);
  const { version, cluster: fingerprint, epoch, entry: entryHex, signatures, epoch_proofs, payment, envelope_key, ...unknown } = parseStrictly(text);
  assert(version === 2 || version === 3, `the version is ${version}, expected 2 or 3`);
  assert(version === 2 || epoch_proofs.length > 0, "the version is 3, expected 2 without epoch_proofs");
  assert.deepEqual({ fingerprint, unknown }, { fingerprint: cluster.fingerprint, unknown: {} });
  let committee = cluster.genesis, proof = Buffer.alloc(0);
  epoch_proofs.forEach((element) => {
    proof = version === 3 ? restoreProof(proof, decodeHex(element)) : decodeHex(element);
    committee = verifyEpochProof(cluster, committee, proof);
  });
  assert.equal(epoch, committee.epoch, "the proofs lead to another epoch");

  const entry = decodeHex(entryHex), reader = new ByteReader(entry);
  const [sequence, index, member] = [8, 4, 2].map((size) => reader.readNumber(size));
  const instruction = reader.readBytes(), result = reader.readBytes(), time = reader.readBigEndian(8);
  assert(reader.remainingSize === 0 && (committee.version > 1 || time === 0n), "the entry has bytes that are not signed");
  verifySignatures(cluster, committee, {
    tag: RECEIPT_TAG,
    content: [hashBytes(committee.version > 1 ? entry : entry.subarray(0, -8))],
    signatures: signatures.map(({ replica, signature, ...rest }) => {
      assert.deepEqual(rest, {});
      return { signer: replica, signature: decodeHex(signature) };
    }),
  }, (_, f) => f + 1);

  const transfer = decodeInstruction(cluster, instruction, envelope_key);
  const signed = { sequence, index, member, currency: cluster.currency, ...transfer, ...decodeResult(result, instruction, transfer) };
  if (time !== 0n) signed.time = formatTime(time);
  assert.deepEqual(payment, payment.reason === "cancelled" ? restoreCancelledPayment(signed) : signed);
  return payment;
}

// Either path may lead through a symbolic link.
if (existsSync(process.argv[1] ?? "") && realpathSync(process.argv[1]) === realpathSync(fileURLToPath(import.meta.url))) {
  assert.equal(process.argv.length, 4, "usage: receipt.mjs CLUSTER_FILE RECEIPT_FILE");
  console.log("Valid:", JSON.stringify(verifyReceipt(readCluster(process.argv[2]), readFileSync(process.argv[3], "utf8"))));
}
