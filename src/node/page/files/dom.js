// Builds and updates elements. A string always becomes text, and is never parsed as HTML.

/** `attributes.style` is an object. Children may be nested in arrays; false ones are left out. */
export function element(tag, { style = {}, ...attributes } = {}, ...children) {
  const made = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  for (const [name, value] of Object.entries(style)) made.style.setProperty(name, value);
  made.append(...present(children));
  return made;
}

/** Makes `parent` show `children`. What is there is reused, so focus and selections survive. */
export function show(parent, ...children) {
  const wanted = present(children).map((child) =>
    child instanceof Node ? child : new Text(child),
  );
  const shown = [...parent.childNodes];
  wanted.forEach((child, i) => (shown[i] ? update(shown[i], child) : parent.append(child)));
  for (const surplus of shown.slice(wanted.length)) surplus.remove();
}

/** A list of [term, description]. Those with no description are left out. */
export function facts(pairs) {
  const items = pairs
    .filter(([, description]) => description)
    .map(([term, description]) => [element("dt", {}, term), element("dd", {}, description)]);
  return element("dl", {}, items);
}

/** A list of [class, meaning]. */
export function legend(entries) {
  const items = entries.map(([kind, meaning]) =>
    element("span", {}, element("i", { class: kind }), meaning),
  );
  return element("p", { class: "legend quiet" }, items);
}

export const percent = (share) => `${(100 * share).toFixed(2)}%`;

export const classes = (...names) => names.filter(Boolean).join(" ");

const present = (children) => children.flat(Infinity).filter(Boolean);

function update(shown, wanted) {
  if (shown.isEqualNode(wanted)) return;
  if (shown.nodeName !== wanted.nodeName || shown instanceof Text) return shown.replaceWith(wanted);
  for (const name of shown.getAttributeNames()) {
    if (!wanted.hasAttribute(name)) shown.removeAttribute(name);
  }
  for (const { name, value } of wanted.attributes) {
    // The page's policy forbids the attribute, but not the property.
    if (name === "style") shown.style.cssText = value;
    else shown.setAttribute(name, value);
  }
  show(shown, [...wanted.childNodes]);
}
