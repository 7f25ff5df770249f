<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>EXAMPLE-1</MsgId>
      <CreDtTm>2027-01-04T09:30:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId><EndToEndId>INVOICE-2043</EndToEndId><TxId>iso-1</TxId></PmtId>
      <IntrBkSttlmAmt Ccy="EUR">75.25</IntrBkSttlmAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Customer of member 0</Nm></Dbtr>
      <DbtrAcct><Id><IBAN>ZZ66000000000000000000</IBAN></Id></DbtrAcct>
      <DbtrAgt><FinInstnId><Nm>Member 0</Nm></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><Nm>Member 1</Nm></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Customer of member 1</Nm></Cdtr>
      <CdtrAcct><Id><IBAN>ZZ39000000000000000001</IBAN></Id></CdtrAcct>
      <RmtInf><Ustrd>Invoice 2043</Ustrd></RmtInf>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
