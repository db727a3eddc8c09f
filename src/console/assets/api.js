// The token is sent in a header, so no other origin can make the browser use it.
const TOKEN_KEY = "tessera-token";
const EXPIRY_REASON_KEY = "tessera-expiry-reason";
// Above the statement_timeout of the console's sessions.
const REQUEST_TIMEOUT_MILLISECONDS = 7000;
export const QUERY_CANCELED = "57014";

export class ApiError extends Error {
  constructor(status, { message, sqlstate }) {
    super(message);
    this.status = status;
    this.sqlstate = sqlstate;
  }
}

export class UnreachableError extends Error {}

async function postRequest(
  path, values, options = { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS) }) {
  const response = await fetch(path, {
    ...options,
    method: "POST",
    headers: {
      "Content-Type": "application/json",
      "Authorization": `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`,
    },
    body: JSON.stringify(values.map(String)),
  }).catch(() => {
    throw new UnreachableError("the coordinator is unreachable");
  });
  if (response.ok) return response.json();
  const isJson = response.headers.get("Content-Type") === "application/json";
  throw new ApiError(
    response.status, isJson ? await response.json() : { message: await response.text() });
}

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;

// Also removes the data that the panels have stored.
export const discardToken = () => sessionStorage.clear();

// Keeps the reason for which the coordinator has ended the login across a reload of the page.
export const storeExpiryReason = (reason) => sessionStorage.setItem(EXPIRY_REASON_KEY, reason);

export function takeExpiryReason() {
  const reason = sessionStorage.getItem(EXPIRY_REASON_KEY);
  sessionStorage.removeItem(EXPIRY_REASON_KEY);
  return reason ?? "";
}

export async function logIn(user, password, database) {
  // SCRAM verifiers are derived from the NFKC form.
  const { token } = await postRequest("api/login", [user, password.normalize("NFKC"), database]);
  sessionStorage.setItem(TOKEN_KEY, token);
}

// The request has no timeout, so that a paused coordinator revokes the token when it resumes.
export const revokeToken = () => postRequest("api/logout", [], { keepalive: true });

// Returns the rows of one of the statements in console_statements.cpp.
export const runStatement = (name, ...parameters) =>
  postRequest(`api/statements/${name}`, parameters);
