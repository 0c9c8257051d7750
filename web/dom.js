// Builds elements. Text only ever goes in as text, so nothing that a user wrote can become markup.

/** @typedef {Node|string|null|false} Child */

/**
 * @param {string} shape a tag and classes, such as "span.pill.good"
 * @param {...Child} children
 * @returns {HTMLElement}
 */
export function el(shape, ...children) {
  const [tag, ...classes] = shape.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  element.append(...children.filter((child) => child !== null && child !== false));
  return element;
}

/** @param {Array<string|null>} sensor its source, db, key and field, and any unit and description */
export function sensorName([source, db, key, field, unit, description]) {
  return [
    el("strong", field),
    `${unit ? ` (${unit})` : ""} ${key} `,
    el("span.dim", `${source} ${db}`, description ? ` ${description}` : null),
  ];
}

/**
 * @param {Blob} file
 * @param {string} name
 */
export function save(file, name) {
  const link = /** @type {HTMLAnchorElement} */ (el("a"));
  link.href = URL.createObjectURL(file);
  link.download = name;
  link.click();
  URL.revokeObjectURL(link.href);
}

/** @param {string} id */
export function byId(id) {
  return /** @type {HTMLInputElement} */ (document.getElementById(id));
}

/**
 * Replaces an element's children, but keeps those that did not change, so that a selection survives.
 * @param {string} id
 * @param {Array<HTMLElement|null|false>} children
 */
export function fill(id, children) {
  const parent = byId(id);
  const wanted = children.filter((child) => child !== null && child !== false);
  wanted.forEach((child, index) => {
    const old = parent.children[index];
    if (!old) {
      parent.append(child);
    } else if (!old.isEqualNode(child)) {
      old.replaceWith(child);
    }
  });
  while (parent.children.length > wanted.length) parent.lastElementChild?.remove();
}

/**
 * A horizontal bar of coloured stretches.
 * @param {Array<[string, number]>} stretches each one's tone and relative length
 */
export function bar(stretches) {
  const total = stretches.reduce((sum, [, length]) => sum + length, 0);
  return el(
    "div.bar",
    ...stretches.map(([tone, length]) => {
      const stretch = el(`span.${tone}`);
      stretch.style.width = `${(100 * length) / total}%`;
      return stretch;
    }),
  );
}
